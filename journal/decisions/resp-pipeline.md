# The RESP pipeline

Status: current.

**Problem.** Pipelined `METER.PUT` should cost the servers at most twice what the Java client costs.
Replies must keep their order, commands of one key must take effect in order, and no client may
exhaust a node's memory.

All figures are from a shared 32-core AMD EPYC VM with a load average of 80 to 200 from other work.
Rates and latencies are therefore far below the hardware's; CPU time per operation is less affected.

## Ordering

These were compared by reasoning, and only the last was built. [Hot keys](resp-hot-keys.md) later replaced it.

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

## Against the Java client: first round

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
mostly cache misses.

## Against the Java client: second round

The Java client's path had become faster, and the ratio had fallen to 0.41 to 0.45.

    lumen-experiments/scripts/measure --warmup=15 --duration=15 --protocol=resp    # or java

Three nodes and the load generator had 12 cores of the shared VM. **The data was on tmpfs**, where a
commit is a copy that counts as the node's CPU, so both protocols are below their figures on a disk.
Commits took 1.6 to 2.3 ms with RESP and about 5.5 ms with Java. No run had an error or a wrong answer,
and the third replica received 100%. The server is the limit: a node used 1.05 cores, of which its event
loop had 88%, while the load generator's threads used 2.1 cores together.

Each row adds one commit to the row above. The rows ran in turn, three times; the last row alternated
with the last three runs of the row above. Runs of one commit differ by up to 15%, so gains under 5% are not established.

| Commit | Change | Thousand writes per server CPU-second | Own gain, by medians |
|---|---|---|---|
| `2bb125f` | Before | 239, 252, 225 | |
| `0c8c72a` | Batches refer to their requests' records; the loopback delivers one shared direct buffer at once | 271, 291, 260 | 13% |
| `549df24` | `KeyOrder` as hash chains over a queue, with no deletion | 271, 306, 266 | none |
| `aca63f9` | Heap buffers are hashed through their arrays | 292, 282, 273 | 4% |
| `7a7bedc` | `BufferPool` for input, runs and results; reads of 128 KiB | 305, 304, 294 | 8% |
| `8440575` | Load the whole key index before each large read (since replaced) | 324, 320, 308 | 5% |
| `f25c518` | Parse one `METER.PUT` a word at a time (since replaced) | 347, 327, 310 | 2% |
| `43e860a` | Runs keep their outcome arrays; small buffers are pooled too | 369, 328, 321, 325 | none; 70 collections instead of 107 |
| | `PutBatch`: up to 64 commands are parsed, searched and queued together | 356, 332, 350 | 8% |

| Commit | RESP | Java | Ratio |
|---|---|---|---|
| `2bb125f` | 239, 252, 225 | 589, 564, 547 | 0.41, 0.45, 0.41 |
| `43e860a`, one pair | 369 | 687 | 0.54 |
| `b93ed99`, with `PutBatch` | 355, 348, 365 | 560, 575, 582 | **0.64, 0.61, 0.63** |

**Wrong guesses.**

- That RESP allocated 7 bytes per command. That is what the experiment without a Router shows; a real
  node allocated about 500 bytes per write, and had collections of 60 to 76 ms. The pools of runs and batches
  held too few, and the loopback discarded every buffer over 1 MiB. It is now about 35 bytes against the
  Java client's 20, by the number of collections. No allocation site is per record; the rest is per
  frame and per request, and repair. Single collections still reached 16 ms in these runs.
- That deletion was `KeyOrder`'s cost. The cost was the first cache miss of each search, since other
  connections evict the index between turns, and the new structure kept that miss. Loading the whole
  index helped, but took 2.3% of the node itself. Doing so once per turn instead of once per read was
  no better (5.3% of the node with the searches, against 4.7%; one profile each). Searching for 64
  keys in one loop takes about 2%.

`PutBatch` ends at the first command that conflicts with an unanswered one. Giving the whole batch that
command's level, as `METER.MPUT` does, was rejected by reasoning: it would defer 64 commands for each conflict.

What remains is spread thinly. In one pair of profiles, per write: parsing 110 ns, wake-ups 110, copies
80, the value's hash 40 (the Java client computes it itself), and one more CRC16 with batching 90.

## Against the Java client: third round, with TLS

The target is now 0.70, and it is missed. Three saturated TLS nodes with 2 M meters on tmpfs, and the load, on 8
cores. Each figure is 10 s, after a warm-up of 18 s in the first pair and 50 s in the others; each pair has another build.

| Thousand writes per server CPU-second | | | |
|---|---|---|---|
| RESP | 287 | 322 | 352 |
| Java | 555 | (581) | (695) |
| Ratio | 0.52 | 0.56 | 0.51 |

In the runs in parentheses the third replica received only 92 and 98%. In the second pair's profiles the event loops
took 2,794 ns for a write against 1,443. The difference: the `resp` package 330, the kernel 176, copies 165, router and
quorum 157, record encoding and hashes 130, Netty 98, TLS 88, the rest 207. A RESP layer that cost nothing would give
about 0.62, so the target also needs a cheaper way to send the two copies.

The largest gap of the batches in `InterfaceBenchmark` is reading 100 small records: 3.5 µs each through HTTP, against 0.7.
Field names that are encoded once, and an ASCII check before the UTF-8 one, cut the JSON encoding from 244, 261 and 241 ns
a record to 182, 198 and 198 in a loop of its own. So the guess that encoding was the gap was wrong, and the gap remains.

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

On commit `a61c1ac` and an idle 32-core VM, four rounds of the spaced writes on a new cluster had medians
of 4.84, 2.87, 3.03 and 2.86 ms, beside 0.64, 0.48, 0.62 and 0.54 ms for the fsync. So the load average was
not the cause, and spaced writes miss the target by over 1 ms. Code that is not yet compiled, wake-ups
from idle, and three nodes that sync one disk are the suspects; they were not separated.

## Pipelined `METER.LOCATE`

Under load a small-profile node polls its sockets every 50 ms, so one locate takes 50 to 100 ms, and a
pipeline ran them one after another. A locate changes nothing, so consecutive ones now overlap, up to the
connection's share of the read budget. From a Python socket to 3 small nodes under
`lumen bench --meters 12000 --write-rate 900`, on 6 cores, a pipeline of 200 took 10.4, 11.7 and 15.3 s
before, and 0.29, 0.20 and 0.19 s after. A single locate is as slow as before: the poll interval is what
lets hundreds of nodes share a machine.

## Memory

Requests in flight end by their deadline, so others wait for them (`Budget`); a read reserves its
largest possible result, because a key says nothing about its size. Buffers last as long as a client
likes, so the largest holder is closed instead. Refusing new requests when buffers are full was
rejected: it would let a few stalled clients deny service to everyone.
