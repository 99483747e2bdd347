# The RESP pipeline

**Problem.** Pipelined `METER.PUT` should cost the servers at most twice what the Java client costs.
Replies must keep their order, commands of one key must take effect in order, and no client may
exhaust a node's memory.

All figures are from a shared 32-core AMD EPYC VM with a load average of 80 to 200 from other work.
Rates and latencies are therefore far below the hardware's; CPU time per operation is less affected.

## Ordering

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A barrier whenever reads and writes alternate | At 27:4, one fsync for about every seven commands. |
| Stop parsing at a command whose key is in flight | With 10,000 of 2 M keys in flight, one read in 200 conflicts, so this is a barrier every 1,400 commands. |
| Defer that command until all earlier requests are done | Deferred requests wait for each other, and form a serial chain that falls behind the input. |
| **Levels** (`KeyOrder`): a deferred command waits only for lower levels | Chosen. A property test compares it with sequential execution under random fragmentation and completion order. |

Merging the reads of many commands exposed a flaw: one unavailable partition failed the whole
request, and so unrelated commands. `Router.readEach` now reports failures by key.

## Cost of the RESP layer

`lumen-experiments/scripts/run io.lumen.resp.RespCostExperiment`: thread CPU time per command with a
backend that does nothing. Medians of three runs, with the three versions running side by side.

| Version | ns per command | Own gain, by the middle run |
|---|---|---|
| Netty's merging cumulator, parsed in direct memory | 642, 651, 677 | |
| A reused heap buffer (`InputBuffer`) | 527, 575, 686 | 12% |
| Each key hashed, and each sequence parsed, once | 486, 516, 594 | 10% |

The ranges overlap, so these gains are approximate. Each version allocates 7 bytes per command,
mostly the Router's outcome array. The cumulator lost because the partial command at the end of each
read made it allocate, zero and copy a larger buffer.

**What failed.** The first `InputBuffer` kept large requests on the heap too. Concurrent 16 MiB
`METER.MPUT`s then killed a small-profile node (128 MiB heap) with an `OutOfMemoryError`. Requests that
outgrow the standard buffer now move off-heap; the node survived 16 at once, by closing connections.

**Wrong guess.** Letting reply buffers grow by doubling made a 64 KiB value take 128 KiB, so a slow
reader was evicted at half the intended backlog. Buffers are now chained.

## Against the Java client

`lumen bench --cluster-directory D --meters 2000000 --write-rate 0 --warmup 5 --duration 8 --protocol P`
on one cluster of 3 nodes, alternately; 200-byte values, batches of 256, reads at 4:27; no errors.

| Writes per server CPU-second | Cold nodes | 2 | 3 | 4 |
|---|---|---|---|---|
| `resp` | 62 k | 181 k | 195 k | 224 k |
| `java` | 323 k | 405 k | 441 k | 410 k |
| Ratio | 0.19 | 0.45 | 0.44 | 0.55 |

That is at, not safely above, the target of 0.5. Before the two changes above, single runs gave 0.31
(cold) and 0.44, and 0.54 without reads. The runs are too short to clean the log several times.

In a profile of one node, RESP and the Router take 28% of the CPU, which alone would give a ratio
of 0.72. The rest is unexplained; the likely cause is that RESP ran at half the rate, and so spread
fixed costs over fewer writes. The largest item is `KeyOrder`'s hash table, about 9% of the node and
mostly cache misses. A table with 8-byte entries and no deletion is the next thing to try.

## One unpipelined write

300 times, 12 ms apart, from a Python socket to an otherwise idle cluster of 3 nodes: a `METER.PUT`, a
`PING`, and a 4 KiB direct overwrite with `fdatasync` on the same disk. Two runs, in ms:

| | Minimum | p10 | p50 |
|---|---|---|---|
| `METER.PUT` | 1.50, 1.41 | 2.05, 1.86 | 3.51, 3.15 |
| fsync | 0.40, 0.35 | 0.63, 0.68 | 1.61, 1.52 |
| `PING` | 0.15, 0.15 | 0.21, 0.19 | 0.32, 0.27 |

The median is one fsync plus 1.6 to 1.9 ms, which misses the target of 1 ms. A write wakes several
threads in a row, and the load average was 82; on an idle 8-core VM, 12,000 writes back to back
had medians of 1.98, 1.72 and 1.75 ms at mean commit times of 1.36, 1.20 and 1.23 ms, which meets it.

## Memory

Requests in flight end by their deadline, so others wait for them (`Budget`); a read reserves its
largest possible result, because a key says nothing about its size. Buffers last as long as a client
likes, so the largest holder is closed instead. Refusing new requests when buffers are full was
rejected: it would let a few stalled clients deny service to everyone.
