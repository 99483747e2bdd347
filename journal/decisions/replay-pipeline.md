# A replay that copies each record once

Status: current.

**Problem.** A node with 25 M records replayed 10 to 12 GB in 7 to 14 s, with all four cores busy and its disk busy for 0.3 of the time. Each of those seconds also adds to its catch-up.

## Design

| Thread | Work |
|---|---|
| Four readers (`LogWindow`) | Read up to 32 MiB ahead, into the buffers from which the records are copied. |
| The event loop (`ParallelLoader`) | Checks each commit, hashes its keys, and copies each record into a new chunk, in log order. It lists 32 bytes for each: hash, entry, digest and descriptor. |
| Workers (`ShardLoader`, `ChunkIndexer`) | Sort those lists by partition, and index them. An overwrite replaces the entry, and the next group reuses the old chunk. Ties, lower versions and equal hashes take `replayRecord`. |

Before, a record was copied into a group, gathered from there in partition order, and copied into the table, and it was parsed three times.
The chunks of two groups are free at the end, so a group has at most 1/640 of the memory limit, and causes no compaction.
Tables on the heap, format 1 and nodes with one CPU use `SerialLoader`. On one CPU, 400,000 records load in 0.5 s, and this pipeline was slower.

## Measurements

    lumen-experiments/scripts/run storage.MeterLogWriter DIRECTORY METERS VALUE_BYTES PARTITIONS
    taskset -c 4-7 lumen-experiments/scripts/measure_replay LAUNCHER DIRECTORY

Reads are direct, so there is no page cache to be warm. Times run from the start of the process until it listens.

Three alternating runs on a quiet 32-core EPYC VM, whose disk read 2.3 to 4.1 GB/s. The first two rows had `--memory-limit 8030m`, as in the national fleet, and 11.7 GB of segments.

| Meters; value bytes; partitions | CPUs | 4fc44505, s | 8b1ff555, s | Median CPU-seconds |
|---|---|---|---|---|
| 25 M; 200; 819 | 4 | 9.6, 8.4, 7.3 | **6.7, 6.3, 5.7** | 26.5 to 18.8 |
| The same | 8 | 7.9, 7.0, 7.4 | 6.1, 6.0, 5.4 | 35.6 to 20.9 |
| 25 M; 8; 16,384 | 4 | 6.2, 5.7, 5.9 | 4.2, 4.9, 4.1 | 18.6 to 13.0 |
| 400,000; 200; 164 | 1 | 2.1, 1.6, 1.7 | 1.6, 1.7, 1.6 | 1.7 to 1.6 |

**What stands in the way.** Reading those segments takes 3 to 5 s, and the start of the JVM 0.4. More CPUs gain little, because one thread checks, hashes and copies every record, at about 110 ns each.

### Each change

16 M values of 200 bytes in 500 partitions, and 5.8 GB of log, on 4 CPUs of a fully loaded EPYC VM. The same page faults took 0.3 to 12 CPU-seconds there, depending on whether
the host still backed the memory. So the second table omits them. Builds had no AOT cache.

| Three alternating runs, s | Reads limited to 1.6 GB/s | Disk of 7 GB/s |
|---|---|---|
| 0.4.0's replay | 9.0, 7.0, 8.9 | 7.6, 6.9, 6.1 |
| Reading ahead | 7.7, 6.3, 7.2 | 7.5, 6.6, 5.8 |

| Step, in two to four runs | CPU-seconds of the loop and the workers |
|---|---|
| 0.4.0's replay | 11.6 to 12.2 |
| One copy, through `ByteBuffer`, with a sort of indexes | 9.2 to 9.8 |
| A tight prefetching loop for each reference, and a sort of the listed records themselves | 9.4 to 10.6, under more load |
| Native addresses for the digests, the comparison of two versions and a split's totals; one probe for each key | 6.8 to 8.7 |

`Prefetcher` also stopped writing one static field from every thread, which was not measured apart.

## What failed

- **Wrong guess: that the copies were most of the cost.** Removing two of three saved a fifth. Here a cache miss takes 150 to 300 ns alone, and 14 ns among many, and each `ByteBuffer` access checks its bounds and its session.
- **Wrong guess: false sharing.** Aligning all objects to 128 bytes changed nothing, and one CPU had the same hot spot. It was the first access to a listed record, in sorted order.
- Ascending chunk addresses, touching the lists ahead of their stores, and reusing chunks in log order showed no gain above the noise.

Not built:

| Option | Why |
|---|---|
| Accepting live copies during the replay | The node would need its links, ring and witnesses before its store, and a second log. By calculation it saves 0.6 s of catch-up for each second of replay, and the downtime must be fetched anyway. |
| Replaying backwards | An overwritten record must still be read, checked, and compared with its successor. Only its copy is saved, about a tenth of its cost. |
| Stopping once every key is found | One silent key prevents it, and damage in the unread part would go unnoticed. |
| A shorter log | It has 1.5 to 1.8 times the live bytes. Below 1.25 periodic keys would be copied, and smaller passes take more sweeps in steady state. |
| Copying on the workers too | The loop is the limit now: 2.8 of 4 cores are busy when page faults are cheap. By calculation that gains 10 to 20%, but read buffers would have to outlive two groups. |

## A lost disk

An empty node warmed up for 10 to 25 s before it asked to join, while its partitions lacked a copy. It now asks up to five seeds for their ring, and skips the warm-up if that has its name.
Its code is then compiled while it copies, as after a restart. Seeds that drop packets delay a new node by 3 s.

Without records or load, a replaced node voted after 2.7 s instead of 10.0; one run each, the first without the AOT cache. The effect of the cold code on a large copy was not measured apart.

## Tests

`ChunkIndexerTest` compares both loaders on ties, lower versions, tombstones, generations and equal hashes. It fails without the comparison of keys, with ties taken for successors, and with a slot kept across a split.
`LogWindowTest` reads ranges in both directions with real threads. `ReplacementProbeIT` asks a TLS cluster.
