# The cost of a replica write

Status: current.

**Problem.** The standard run was at 1.10 times 358eb0c, where the goal is 1.5. That needs 27% less CPU for each write.

Unless noted, figures are from a shared Emerald Rapids VM, where equal runs differ by 10%. Three methods resolve less than that:

- *Profile:* async-profiler on three TLS nodes, with the standard run's load for 5 to 8 M meters. Shares are scaled by the parts that did not change.
- *Mixed:* the three nodes of one such run have different builds or options, and take turns at each position. The first node uses about 5% more.
- *Store:* builds take turns in one JVM, as in `AlternatingBenchmark`, with 20-byte keys, 2% repeated writes, 2% silent meters and no disk. Equal builds differ by up to 6%, by how they were compiled.

## Budget

Commit 6d7011b8 took 667 ns for each write on each node. The floors are loops in C on the same machine.

| Part | ns | Floor |
|---|--:|--:|
| Table: lookup, comparison, digest and copy | 143 | 50 |
| Copy to the log, times and checksum | 68 | 25 |
| Parsing and hashing keys | 53 | |
| The cleaner's sweep and copies | 38 | 14 |
| Reads, one for ten writes | 54 | |
| TLS input | 88 | 27 (the cipher) |
| Kernel receive | 48 | 27 (the copy) |
| Encrypting and sending replies | 41 | |
| Commits, with the log writer | 39 | |
| Compiler, waits and the rest | 95 | |

A line that is not in the L2 cache costs 7 to 10 ns even in a loop of loads, whether the addresses are sequential or random, and 16 to 27 ns if a store misses it. A write moves about 16 such lines.
The collector, page faults and repair were each below 1%.

## Each change

| Change | Its own effect | Method |
|---|---|---|
| Keys of 9 to 32 bytes are hashed by batch: XXH3 inline, and CRC16 by shifts in loops that C2 vectorizes | 52 to between 22 and 30 ns, with parsing | Store |
| glibc's `memcpy` for the copy to the log | −12 ns | Store |
| One loop compares and copies a record, instead of two | −10 to −28 ns | Store |
| Native times in the log, page tables outside the loop, a key comparison without a loop, two comparisons for each swept slot | −18 ns together | Store |
| Those four together | −8% of a node | Profile |
| Huge pages for the heap and the compiled code | Event loop 528, 541, 578 to 533, 515, 515 ns: −5% | Mixed |
| A scan marks the lines that the next cleaning pass will need | −5 ns; the scan itself takes 55% | Store; profile |
| The lookup has fewer loops, and no branch for an absent key | −10 ns; not resolved in two mixed runs with 6% steal time | Store |
| A split prefetches the records for its totals | Not measured. They were 7% of a node while 500 M meters were first written to 60 machines. | |

C2 compiles the table's loops while the table is first filled, and never again. With a branch for absent keys, the same loop was 15 to 20 ns slower than one that had first run after the fill.

The cleaner's marks first assumed that an entry always gets the open commit. `SpaceBacklog`, written at the same time, stores older ones, whose records the cleaner could then have missed. Reading the code found that; no test or seed did.

## Against 358eb0c

**The goal is missed.** Commit 2d05cd36 alternated with 358eb0c twice, on 8 CPUs of the busy VM, with 6 M meters, for 40 s after 70 s. That is shorter and smaller than the standard run.

| Build | Thousands of writes per server CPU-second | Write p50, ms | Paused node's read p99, ms | Steal time, % |
|---|---|---|---|---|
| 358eb0c | 545, 527 | 19.1, 22.0 | 29, 84 | 1, 3 |
| 2d05cd36 | 617, 576 | 9.6, 9.8 | 11, 13 | 2, 3 |

The ratios are 1.13 and 1.09, where the changes' own effects and the earlier 1.10 would give about 1.3. The gap is not explained. That 1.10 is from a quiet EPYC, and 6d7011b8 was not run in
these pairs; its one run on this VM gave 500. The old build's latency suggests that it made larger batches here, and the new one includes the parallel phases.

## What lost

| Trial | Result |
|---|---|
| A real prefetch instruction, from 22 bytes of machine code, six records ahead | −10 to −20 ns for meters in their order of insertion, and nothing for a random order. Not worth executable data. |
| Plain loads at that place | +20 ns; +280 ns for a random order |
| Loading 32 or 64 records at a time; the digests in a loop of their own | No change |
| The sweep without its prefetch | +13 ns |
| Passes of 0.53 instead of 0.33 times the live bytes, with a faster sweep | Exceeds the disk bounds of `CapacityTest` and `LogCleanerTest` |
| Loading a read's reply buffer before the copies | No change |
| Huge pages for `malloc`, also with one arena; deeper inlining; no Netty checks; `UseAVX=2` | No gain in one to three mixed runs |
| BoringSSL's copies through the processor's `memcpy`. Netty's build binds glibc's old SSE2 symbol. | −1 to −2%, with a preloaded library |

Not built, by calculation from the profile:

| Design | Gain | Why not |
|---|---|---|
| One copy of each value, in a log in memory | About 7% | The old header must still be read, the log's pages are cold, and dead records take memory. |
| The sender's partition and hash | Under 2%, after the batch hashing | 10 more bytes in each record cost half of what they save. |
| A count of old records for each partition, to skip sweeps | 3% in `bench` | A few late meters in each partition defeat it. |
| One checksum for each commit | None | The checksum is bound by its bytes, and those would have left the cache. |

## Large tables

With 26 M keys in all partitions, the store took 239 and 263 ns for a write; with 12 M keys in 2,048 partitions, as on a node of a large cluster, 191 and 207; and with 4 M keys 206.
These are separate runs, with only the first four changes. A partition's directory costs about 20 ns. An insert still takes 500 to 700 ns, of which the index's Java objects are a third.

## What stands in the way

At 4252f6e5 the profile has no part above a fifth:

| Part | Share of a node |
|---|--:|
| Table, of which the loads of lines that are not in the cache are half | 21% |
| TLS input, of which the cipher is 4% and BoringSSL's two copies 5% | 14% |
| Reads and their replies | 15% |
| Kernel receive | 8% |
| Copy to the log, and checksum | 8% |
| Commits, with the log writer | 6% |
| Cleaning | 6% |
| Parsing and hashing keys | 4% |
| Parallel phases, which the loop also started at this load | 6% |
| Compiler, waits and the rest | 12% |

Java cannot overlap those loads with computation. The TLS overhead needs a record layer of our own, and fewer commits or polls would add latency, whose goal is missed too.
