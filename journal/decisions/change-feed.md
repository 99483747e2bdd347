# The change feed

Status: current.

**Problem.** A second site, or any consumer of changes, had only full exports.

**Design.** Each index slot has the commit that last changed it, and a cursor has a commit for each home's disk. `ChangeListing` asks the homes, `ChangeMerger` emits what a quorum lists alike and reads the rest, and `FeedCursor` advances.

| | Invariant |
|---|---|
| F1 | An emitted version, or a higher one, is durable on a quorum. |
| F2 | A key's emitted versions never decrease, also after a resume from an older cursor. |
| F3 | When a round ends, every write acknowledged before it began is covered. |
| F4 | Nodes keep no state for a consumer. |

Three parts differ from the reviewed design:

| Reviewed design | Built | Why |
|---|---|---|
| Ask two homes | Ask all, and wait 100 ms or one more round trip for the last | The third home's commit would stay 0, so the first pause of 2 s would repeat the whole table. Advancing it without its list breaks F3: a write on A and C that reaches A after A's scan is then listed by neither B nor C. The price is one more list of version entries. |
| A read that includes the listed version, and a write-back | A plain read. If it finds a lower version, that home's commit stays. | Such a version is not acknowledged, so F3 does not need it yet. A consumer with the read role then writes nothing. Until repair spreads the version, that interval repeats. |
| All pages of a round use the disks and commits of the first, and restart if one changes | Each page stores its own commits, and neighbours merge by their minimum | Lower commits only cause repeats, so there is no state of a round, and nothing to restart. |

On a slow link, the wait for the last home is longer, and a window sizes the pages; see [that bug](../bugs/feed/mirror-collapses-on-limited-link.md).

With one interval for each range, a consumer that polls without a pause would get every change 1.5 times on average, by calculation: the next round lists from the first page's commit. So a busy feed keeps 8 intervals.

`RECOVERED` names the ranges that have changed since the cursor's epoch, if a recovery has ended since. The ring keeps no more, so that can be more than was recovered.

A record has the earliest time of the homes that list it. It first had that of the home which sent the values, which was too late after a pause of that home.

## Erasure at the second site

The feed skips a delete that a later reading follows, and a superseded delete changes no entry. The target then sees only an overwrite, which erases nothing.
So the mirror sends `REQUEST_ERASURE` at its start, and once an hour if it has merged a record. Each home takes that as a delete in all its partitions, so a quorum suffices:
a home that missed the overwrite or the request erases after its repair. A target with few writes rewrites its log about twice an hour.

| Rejected, by argument | Why |
|---|---|
| The feed reports the partitions with a delete, and the mirror requests only those | With a mirror in each direction, a request that counts as a delete circulates for ever. One that does not count misses a third site. |
| The mirror writes a superseded tombstone, which already causes an erasure | It invents a delete, which a cut-off or a recovery could expose. |

A mirror that stops for good leaves up to one interval unerased. Tests: `ErasureScheduleTest`, `ErasureTest.erasureRequest*` and `MirrorErasureIT`.

## Measurements

All are from a busy AMD EPYC VM, with TLS, 2 M meters of 200 bytes, and logs in memory.

**Cost of the feed.** `measure_dashboards`, with 3 nodes, 300,000 writes/s and the consumer on 6 CPUs:

| | No feed | Every change | Goal |
|---|---|---|---|
| Cores of the nodes | 0.87 to 0.97 | 1.09, 1.39 and 1.48 | At most 1.5 times: met in one run of three |
| Median of each second's write p99; one run | 12.6 ms | 16.8 ms | At most 1.25 times: missed |
| Write p99 of 30 s, with the first round, which lists every key | 12.9 and 13.5 ms | 36 and 47 ms | |
| Cores without writes | 0.04 | 0.04 to 0.07 | Met; a low write rate was not run |

`feed-step-queue.patch` answers one listing in each turn of the event loop. That gave 15.7 ms and 1.55 cores, which is within the noise, so it was not in the product.

**Short steps.** The 16 ranges of a consumer arrived together, and took one turn of the event loop. `ListingQueue` now runs one short step in each turn.
The index scan was 23% of a node's samples, so it first tests whole cache lines: 50 to 78 instead of 111 to 156 ms for 16.8 M slots in a microbenchmark, where loading them takes 32 ms.
With 10 M meters and 300,000 writes/s on 7 or 8 CPUs, and logs in memory; each figure is one run:

| | No feed | Before | Steps and lines |
|---|---|---|---|
| Write p99 with a round each second | 12.2 to 12.4 ms | 23.4 ms | 12.7 and 13.8 ms |
| Cores of the nodes | 1.10 | 1.82 | 1.60 and 1.68 |
| The first round, which lists every key | | 8.2 s; p99 41.5 ms | 16.7 and 14.9 s; p99 28.6 and 28.8 ms |

So the price is the speed of the first round, which steps that end between partitions did not restore. On an idle 32-core VM, with logs on its disk, that round took 7.8 s at a p99 of 49 ms before,
and 14 s at 14.8, 15.4 and 24.7 ms after. The load of those runs ended too early for the later steps.
Those steps also slowed a mirror with an 80 ms round trip to 358,000 to 421,000 records/s, with a lag of 10 to 12 s. So a step now has about 1,024 changes, and the loop no longer sleeps between two:
465,000 to 493,000 records/s, with a lag of 6.3 to 8.0 s after the first round. One run each. The table is for steps of 512. With 1,024, in one run, the feed raised write p99 from 11.6 to 13.0 ms and the cores from 1.26 to 1.70; the first round took 12 s at a p99 of 40.5 ms.
Half of the remaining cost is the index scan, which only a list of changed keys, kept by the write path, would avoid.

**Mirror.** `measure_mirror`, with both clusters, 500,000 writes/s and the mirror on 10 CPUs. One run each, of 30 to 35 s. `packet-delay.c` adds the round trip to the source, because the kernel has no netem.

| Round trip | Clients of the source | Records/s | Lag | Cores of the mirror |
|---|---|---|---|---|
| None | 1 | 485,000, which is every new version | 0.9 to 1.1 s | 1.2 |
| 80 ms | 1 | 280,000 to 317,000 | 9 to 14 s | 1.0 |
| 80 ms | 3 | 467,000 to 516,000 | 6.2 to 8.6 s | 1.4 |

One client has one connection to each node, and moved about 100 MB/s, which fits Linux's send buffer of 4 MiB. The margin at 80 ms is small: each of the 64 ranges has one page in flight.
A mirror at the source's site, whose writes cross the long link, was not run.

**Other consumers**, on contended CPUs, with 8-byte values: one `METER.CHANGES` cursor read 330,000 to 500,000 records/s, at 2.5 to 3.9 µs of the nodes' CPU for each.
`lumen watch` printed 2 M records in 11.5 s, with its start; over half of its samples format and write the lines.

## Ten million meters

The mirror's figures above had only 2 M meters, whose overwrites shorten a long round. These runs have 10 M, on CPUs of their own in a busy Xeon VM; [the final ones](../measurements/recovery-and-dashboard-goals.md) have the commands.

| Feed, one run each | Cores; without it | Rounds a second | Write p99, ms |
|---|---|---|---|
| 0f5d54da | 1.34; 0.76 | 0.6 | 14.5 |
| Entries are copied by address, from repair's `ChangePage` | 1.40; 0.76 | 0.64 | 15.9 |
| Also a wait of 400 ms for the last home | 1.26; 0.73 | 0.89 | 13.9 |
| Shipped: 100 ms, and 8 intervals; three runs | 1.19 to 1.41; 0.71 to 0.80 | 0.93 to 0.95 | 13.6 to 15.8 |

**The cost fell little; the rounds became more frequent.** Copying by address showed no gain in cores, but left one way to list changes instead of two.
Up to 6% of the listings had ended without their last home, which waited in its queue for up to 80 ms. It then listed those intervals again, and up to a quarter of all keys were read from a quorum; with the longer wait, 3%.
The price is that a slow home which still answers delays each listing by 100 ms.

What remains on a node, in ms for each round of 300,000 changes: the index scan 70 to 80, the entries 25 to 35, and sending about 25. The writes take 250.
Merely loading 16.8 M slots takes 22 ms, and the best of seven scan loops took 38 in a microbenchmark. Native addresses in the real loop gained a tenth, and were dropped. Only a list of changed keys, which every write would maintain, avoids the scan.

| Mirror at 500,000 writes/s and 80 ms | Highest rate, records/s | Steady lag |
|---|---|---|
| 64 ranges, 3 clients | 607,000 | 22 to 37 s, still falling slowly |
| 128 ranges, 4 clients | 735,000 | 9.8 to 10.2 s |
| Also 8 intervals instead of 16; two runs | 794,000 | 5.5 to 7.5 s |

A listing ends with its interval, and takes a second round trip for its disputed keys. So 16 intervals set a round's minimum at about 5 s, and the lag is up to two rounds.

**Tests.** `ChangeFeedTest`, five mutations in `FeedMutationTest`, and `FeedTraffic` in every third seed.
