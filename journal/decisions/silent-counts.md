# Counts and events of silent meters

Status: current.

**Problem.** A dashboard could only poll the full list: 50 viewers queued for 52 s on 300,000 meters, and a count with no match took 23 s at 80 M records.

## Design

| Part | Why |
|---|---|
| Each home sends, for each partition, a digest of its silent versions and tombstones, and its counts by prefix. Only a partition whose digests differ is listed. | With equal digests, a listing would find every key unanimous. One home's counts then have the guarantees of a scan, and no key crosses the network. |
| One node runs the pass of a query, and callers poll it with a ticket. | A long request would make that node look stalled, and a link closes after 10 s. The ticket admits only a pass that began after the caller's first request. |
| A caller asks the next home if that pass fails. | A node that was cut off from its peers failed every count, although each partition had a quorum. |
| A watch compares the homes' digest with that of its own set. | A remembered digest has an ABA problem: the listing that follows it can see another state, and the partition can then return to the digest. The digest first covered only keys, so a new viewer got the version before a backfill. |

## Speed

The first version visited every record through its buffer: about 110 ns on each home. The table is for one thread of a busy AMD EPYC VM, in ns of CPU for each stored record,
with 6 to 10 M records of 200 bytes and 1,000 prefixes. Equal runs differ by up to a third.

| Change | Before | After |
|---|---|---|
| `SilenceScanner` loads only the time and the tombstone flag, in a loop with nothing else. No match. | 66 to 73 | 31 to 41 |
| `PrefixTable` replaces a `HashMap` of buffer slices. 25% silent. | 84 to 91 | 64 to 88 |
| A visit prefetches the whole record. 25% silent, with writers' times. | 107 to 139 | 85 to 104 |
| Lost: `Prefetcher`'s sum of floats before those loads. No match. | 30 to 40 | 46 to 52 |

A generation or a writer's time is in the trailer, so each match took a second, serial cache miss: 30% of a node's samples. The first microbenchmark had no trailers, and hid that.
What remains is one cache miss and one TLB miss for each record.

50 viewers cost two passes, because the first request began one at once. A pass now begins 40 ms after it. Viewers who arrive later still cost a second pass.
A step is sized by its matches too, so it reads up to 32,768 headers instead of 8,192.

`METERS=7500000 measure_dashboards`: 3 TLS nodes and the load on 5 CPUs of that VM, logs on its disk, 300,000 writes/s of 200 bytes. Every count was exact.
Each build ran once, with two or three counts in each row. The nodes' CPU includes the 1.1 to 1.5 cores of the writes.

| | First version | Now |
|---|---|---|
| 1% of 7.6 M silent | 1.6 to 1.9 s | 0.7 to 0.9 s; 1.0 to 1.4 s before the last prefetch |
| 25% of 10 M silent | 4.6 to 6.2 s | 1.6 to 2.2 s; 2.7 to 2.8 s before it |
| The nodes' CPU for 50 simultaneous viewers, and for one; 1% | 9.6 to 10.3; 5.3 to 6.5 s | 2.6 to 3.1; 2.2 to 2.9 s |
| An event, after the silence has reached its duration | 2.3 s | 2.6 s |

The search now runs on the node's workers; see [whole-table-speed.md](whole-table-speed.md).

## The status page and the metrics

A count reads every record of the cluster, so `/metrics` does not have it: 300 scraped nodes would count all the time, and a range without a quorum would fail or delay every scrape.
`/metrics/silent` is a separate target, and the page asks only while it is visible. Both send a maximum age of 30 s, which is part of the query. The node that runs the pass then reuses its count, or its failure,
so any number of pages and scrapes cause one pass in that time. A node that nobody asks does nothing. `SilentCountIT` tests both, the page in Chromium; 300 nodes were not run.

## Not built

- **Skipping records by the commit number in their slot.** A backdated time or a tombstone needs a bit in each entry, which the fast path would maintain. A cleaned or replayed record must be read anyway.
- **Asking only two homes.** It would save a third of the CPU, but the first two replies then no longer hide a slow home.

**Open.** While one home lacks silent keys, as after a bulk load that has dropped its copies, their partitions are listed. Two counts directly after such a load took 8 and 10 s.
That fits the repair that was running, but the listings were not counted.
