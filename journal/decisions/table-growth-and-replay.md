# Growth of the table, and replay on several cores

Status: superseded by [replay-pipeline](replay-pipeline.md) for the replay; current for the growth and the overwrite.

**Problem.** Inserts waited for seconds at 21 M and 42 M records, where all sub-tables split within a few million keys. A replay used one thread and a small part of the disk's bandwidth.

All figures are from a shared 32-core EPYC VM under other load, on which the same run varies by a third. *Old* is the store at f8e9b114, whose table and replay are those of 358eb0c.
The benchmark drives a store without a network. It replays DIRECTORY, and then inserts in an open loop:

    lumen-experiments/scripts/run storage.GrowthBenchmark DIRECTORY KEY_COUNT VALUE_BYTES INSERTS_PER_SECOND

## Growth

| Change | Its own effect |
|---|---|
| A split leaves the digest and the size of its halves to the first query. It places keys by counting each line's slots, without probes. | Splits are 5% of the inserting thread in a profile that ends at 46 M keys. Before, the cost of an insert doubled around 23 M. |
| A sub-table counts its keys in 32 buckets, instead of scanning its slots every 115 inserts for a full position | Not resolved: the counts are another cache miss. The check no longer degrades in an oversized sub-table. |
| The objects of an insert are prefetched one reference at a time | 793 to 726 ns, the mean over 26 M inserts in two concurrent runs |
| A prefetch covers 128 keys instead of 256, whose pages probably exceeded the TLB | 735 to 596 ns, the mean over 34 M inserts in concurrent runs; 603 ns with 64 |

A partition of more than 8 sub-tables still reads the records in a split. Otherwise one query of a large hash tag could read millions of them.

| 700,000 inserts/s, 2 CPUs; worst p99 of a million inserts | 20 to 30 M | 40 to 53 M |
|---|---|---|
| Old | 400 ms | 308 ms |
| New, before the last change | 9 ms | 356 ms |
| New, two later runs | 13, 9 ms | 25, 15 ms |

In the run with 356 ms, the thread was saturated at times, also at 39 M keys (188 ms), where little splits. The later runs met another load of the machine, and
the old store was not repeated beside them. The margin is small: an insert there takes up to 1,160 of the 1,430 ns that the rate allows.

**Wrong guess:** that splits were most of the cost. An insert takes 500 to 1,000 ns without them, nearly half of it in cache and TLB misses on the index's Java objects. The next step is one native
cache line for each sub-table, with its counters. Huge pages for the heap (`-XX:+UseTransparentHugePages`) gained about 10% in one pair of runs, and another prefetch loop for the directories nothing.
Presizing was not built: growth is a tenth of a replay's CPU time, and the log does not tell the key count.

## Replay

The caller reads and checks the log, and copies it into groups of up to 32 MiB. Workers hash a group's keys, and then each stores one shard of the partitions while the caller reads on.
A shard has its own totals and a cache of free chunks, which are merged between groups. A drop of partitions waits for the workers.

| 52 to 53 M records of 46 bytes, 4 CPUs | Seconds | CPU seconds |
|---|---|---|
| Old | 27.7, 28.1 | 43.5, 36.1 |
| Shards in log order; includes a serial scan of about 3.6 s for the highest time | 17.4, 17.6 | 48.1, 50.5 |
| Each shard sorts its records by partition, in groups of 32 instead of 8 MiB; with that scan | 13.5 | 41.4 |
| The same without the scan, which only an unconverted directory needs | 9.1 | 29.5 |

In log order, every record missed the cache on its partition's objects. A replay also waits for huge pages instead of promoting small ones later, and compacts only a nearly full table; those two were not measured apart.

| Alternating runs, 4 CPUs | Old, s | New, s | Reading the files, s |
|---|---|---|---|
| 80 M records of 46 bytes | 47.7, 36.7 | 12.7, 10.5, 12.1 | 3.2 |
| 30 M values of 200 bytes, each logged once | 21.3 | 8.7, 10.4 | 6.3, 5.3, 5.6 |

The rest is flat: page faults and zeroing 15% or more, the JIT compiler 9%, sorting 9%, copying the records into batches 15%.

### Reading ahead

Direct reads have no read-ahead, and the caller waited for them for 37% of a replay. `replay-prefetch.patch` reads 32 MiB ahead on two threads, at the price of one more copy. Alternating runs on a busy Xeon VM:

| Values of 200 bytes | Without, s | With, s | CPU seconds |
|---|---|---|---|
| 16 M records, each logged once; 4 CPUs | 5.35, 5.12, 5.40 | 5.05, 4.99, 4.78 | 3% more |
| 8 M records, each written five times; 3 CPUs | 5.38, 5.61, 6.04 | 5.29, 5.41, 5.49 | 4% more |

The CPUs were the limit there, so 4 to 7% did not justify threads in the recovery. It may gain more where reading takes half of the time, as in the national fleet; that was not run.

## The overwrite

`AlternatingBenchmark`, 2.5 M keys, as the thread's CPU time relative to the row above:

| Change | Ratio | Kept |
|---|---|---|
| A loop of its own prefetches the partitions' summaries | 0.95 | yes |
| A flag beside the digest replaces the array of each partition's last commit | 0.93; both 0.88 | yes |
| Then 128, 64 or 32 keys in a prefetch, instead of 256 | 0.97, 1.01, 1.05 | 128 |
| Prefetch only the header of the stored record, instead of the second change | 1.15 | no |

That array had come with the listing of changes, so the second change only removes its cost. Recycling a segment listed the whole directory, which was 1.5% of a node; it now reads one file's size.

In a profile of a node at 700,000 writes/s, storage is 45% of the CPU time without the compiler: the table 24%, the log's copy and checksum 6%, hashing 5%, the sweep 5%, lookups 4%. Not built:

| Option | Why |
|---|---|
| One copy of each value, in a log in memory | At most the 10% of the node that loads and overwrites stored values, for up to twice the memory |
| The sender's partition and key hash | At most 5%, for 10 more bytes in each record on the wire |
| A lowest commit for each sub-table, to skip sweeps | By calculation a third of the sweeps, or under 2% |
