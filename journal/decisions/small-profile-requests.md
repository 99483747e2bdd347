# Large requests in the small profile

Status: current.

A request may have 16 MiB, but an idle cluster of three small nodes answered `OVERLOADED` for about half
of such a `METER.MPUT`, and for 3 of 24 records of a 1.5 MiB one. A small node takes 512 KiB of client
writes for each commit, and the router sent the whole request at once. HTTP answered 429 before that,
because one body could take at most 12 MiB of a 128 MiB heap.

| Option | Result |
|---|---|
| A lower limit in the small profile | Not built: clients would need to know the profile. |
| A larger commit buffer | Not built: the log reserves three times the buffer on disk, on each of 1,000 nodes. |
| Consecutive slices of 384 KiB | 19 of 20 requests of 1.5 to 16 MiB were answered without `OVERLOADED` or were over the limit; one slice found the buffer occupied. |
| **Slices, with retries of `OVERLOADED` records** | No `OVERLOADED` in 40 such requests. 16 MiB took 5 to 12 s, typically 6. |

The heap limit rose to 192 MiB. Only RESP and HTTP slice, because the Java client does not know a node's
commit buffer. Reads are not sliced: results of 4 MiB succeeded, and those of 8 MiB got `OVERLOADED`.

Measured on two cores of a shared 32-core AMD EPYC VM, with the data on tmpfs. `RequestLimitIT` sends the
largest request through each port.
