# Small writes of reset keys exhausted the heap

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of the connectors (a model). 16 connections sent pipelines of 10,000 small writes to 200 reset keys with values of
60,000 bytes, and the node exited with `OutOfMemoryError`. Release 0.2.0 is affected.

**Cause.** `Restamper` read each record's stored value, up to 32 MiB for each request, but the gateway had charged only the write's bytes.

**Fix.** It needs a stored value only to recognize a duplicate. Its read now truncates each value, as it arrives, to one byte more than the written one. The
result is allocated once, and has the size of the write plus 9 bytes for each record, so the write's quota bounds it. RESP, HTTP and the Java client share that read.

| Rejected, by argument | Why |
|---|---|
| Reserving the largest possible result | 32 MiB would allow 512 lookups at a time, whatever their size. |
| A quota that is charged as results grow | Refused keys must be read again, when the node is busiest. |
| Comparing only the value hashes | A writer can construct a collision. |

**Remained.** The homes still sent whole values. In the tester's script that would be 29 GB from each, so most of its writes get `TIMEOUT`: 91 to 96% in three runs on a loaded machine.
[That is fixed](reset-key-writes-time-out.md).

**Test.** `LifeCycleTest.writeOfAResetKeyRetainsNoStoredValues` fails without the fix. The tester's script ended the node in one run before it. With it, no node exited
in 3 runs of the script and 3 of its control, nor in one run each with the small profile and with 6 nodes. `core/reset-keys-batch-timeout`, in which the same read exceeded
the limit of a result, passed 3 of 3 runs, so its expected-to-fail test is gone.

**A failed attempt** at the remaining timeouts read each key of a lookup only once. In one run each on a loaded machine, 7,992 of the 160,000 writes were answered with it, and 2,308 without it,
so it was not kept. A lookup of versions only was not tried. Votes that differ need the value for their write-back, so it needs a second round on the direct, forwarded and relayed paths.
