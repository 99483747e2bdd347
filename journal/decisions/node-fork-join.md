# A saturated event loop forks its reads and its table writes

Status: superseded by [node-threads](node-threads.md). Commit 6d7011b8 has this design.

## Problem

A node of 358eb0c saturates with its event loop at 0.92 to 0.96 CPUs, whatever the machine has. More threads must not add packets or fsyncs,
cost anything at a low load, or enter the simulator.

## Method

A 32-vCPU EPYC VM whose other CPUs were busy with builds; TLS, 2 M meters of 200 bytes, the log on ext4 in memory.

    lumen-experiments/scripts/with_ram_disk lumen-experiments/scripts/measure_cores [--one-replica] LUMEN...

Without the option, `bench` has 8 CPUs and each of three nodes 4. With it, `ReplicaLoad.java` saturates one 4-CPU node with a coordinator's frames.
The same build varied by 1.4 times between runs, so designs alternated every 250 ms in one process (`patches/node-thread-modes.patch`).

## Why 358eb0c varies

| Run | Writes/s | Event loop, CPUs | Its ns for each write |
|---|--:|--:|--:|
| 1 | 2.02 M | 0.95 | 470 |
| 2, the same warm cluster | 2.37 M | 0.92 | 390 |
| 3 | 1.94 M | 0.94 | 485 |
| 4 | 1.49 M | 0.96 | 645 |

The loop was saturated in every run, so the rate is one thread's speed, and no pacing or batching state limited it. That speed varied with no steal time,
and so did a one-replica run's, which has no client logic. The probable cause is other work on the same physical cores and caches; the VM hides
its topology, so that is not proven. A run at 1.2 M was not reproduced.

## Designs

| One replica with 4 CPUs | Writes/s | Ratio | CPU for each write, ns |
|---|--:|--:|--:|
| One thread | 1.46 M | 1 | 768 |
| Socket threads: reading, TLS, validation and hashing | 1.96 M | 1.34 | 840 |
| The same, and a fork-join of the table writes | **2.65 M** | **1.81** | 1,002 |

With 2 CPUs, the three gave 1.61, 1.94 and 2.13 M, at 733, 766 and 818 ns. Two earlier versions of the last gave 1.79 and 1.59 times in such runs, and socket threads without the hashing 1.05.

- **Socket threads alone** leave the loop with the table, and make it slower: every record now comes from another core's cache.
  Copying a record's 245 bytes from another CPU took 18 ns, and overwriting them 35 to 80 ns, against 8 and 10 ns between the nearest CPUs.
- **Loops that own partitions** were prototyped as three single-threaded nodes on each set of 4 CPUs (`--nodes-per-machine 3`): 1.40 M writes/s at 142,000 for each
  CPU-second, when 358eb0c had 1.49 M at 440,000. It was one run, with more steal time and nine busy compilers, so it is a lower bound. Each loop has its own
  packets and commits; sharing those would need the same hand-off between cores as the chosen design, and one router and control plane for each loop.
- **Fork-join** won. Connections, commits and all protocol state stay on the loop, so nothing is handed over at a low load.

## The chosen design

`SaturationDetector` enables it while the loop's thread is above 0.85 CPUs, or the loop and its workers above 1.15. One turn is then:

1. Join the previous reads, poll, and deliver their frames. `REPLICATE` frames are retained in a `WriteGroup`; reads are answered.
2. Fork: `ShardWriter`s overwrite stored keys by partition, and append them to the open commit with their own checksums.
3. Workers go on to read, decrypt and index the readable sockets (`ReadAheadHandler`). Meanwhile the loop applies the other records, cleans and replies.

A key with one deferred record defers its later ones, so results equal those of one thread (`ParallelApplierTest`). A run with a seal, a future time,
a stale epoch or too little capacity takes the single path. A read may overtake the writes of its turn, as it could already overtake waiting writes.

## Each change's own gain

One replica, from the alternating runs:

| Change | Writes/s |
|---|--:|
| Prefetch a shard's records before copying them | +9% |
| Start the reads after the table fork, not before the delivery | +6%; +15% once they also index |
| Four shards for each thread instead of two; eight | +3%; -3% |
| Reads of up to 1 MiB instead of 512 KiB; 4 MiB instead of 1 MiB | +5%; -7%. The limit is 1 MiB. |
| Two reused arenas instead of Netty's pool | Removed 7% of the loop's profile: zeroing new chunks |
| Index during the delivery, not in a fork of its own | +7%; replaced by the next |
| Index on the worker that decrypts, not on the loop | +23% |
| Prefetch a frame before indexing it | -1%; removed |
| Workers spin for 0.2 ms; the join spins | -4% and +5% in two runs; -3%. Not kept. |

## End to end

Before indexing moved to the reading worker; two pairs of runs, and the second had a profiler attached to the new build.

| | 358eb0c | Fork-join |
|---|--:|--:|
| Saturated writes/s | 1.94 M; 1.49 M | 2.40 M; 1.70 M |
| Then 830,000 writes/s, for each server CPU-second | 353,000 | 458,000, with no worker active |

That is 1.24 and 1.14 times, far less than one replica gains. About 12 of the 20 reserved CPUs were busy, and a write's CPU time rose by 1.65 and 2 times, against 1.3 to 1.5 for one replica.
A quiet machine was not available.

## What limits it

The loop's profile under `bench`: its share of the table fork 31%, lookups and their replies 22%, indexing 10% (since moved), cleaning 7%, and wake-ups and the other records 6%.
Workers are under half busy. The next steps are lookups and cleaning inside the fork, and encrypting replies on workers. New keys are still inserted by the loop, and RESP and HTTP use no worker.

On one thread, decryption takes 16.5% of a saturated loop, of which 3.5% is BoringSSL's copy, and reassembling frames 2%. No change of the input path was worth more than that, so none was made.

## Wrong guesses

- Socket threads were expected to give about 1.6 times, by their share of the profile. Moving the data between cores takes much of that back.
- The first detector stopped the workers below 0.4 CPUs of the loop. Small groups keep the loop busier than that, so one burst could have left them on at a moderate load.
- Rewriting `ReplicaWriter` lost the check of future writer times, which no test covered. `ThreadedNodeTest` now does.
