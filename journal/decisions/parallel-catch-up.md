# A catch-up uses its whole share, the workers and both sources

Status: current. It changes the pacing of [repair beside a busy event loop](repair-under-load.md).

**Problem.** On the [national fleet](../measurements/release-0.4.0-fleets.md), a killed node voted after 80 s and a lost disk after 77 s, against limits of 12 and 20 s.
On a fifth of that fleet, catch-ups ran at 50 to 110 MB/s, while two of four cores were idle on both sides.

| Observation | Cause |
|---|---|
| On one machine, a step spent up to 160 of its 167 ms in the source's queue, while that loop was 37% busy. | Each step scheduled its own delay. A timer fires only after the turn's input, and that time was never credited. |
| Both halves' pulls were discarded after a second. | Waiting in that queue made each source "slow", and the other one counted as unused. |
| A lost disk took all records from one source, and only then asked the second. | The sources of a copy ran in succession. |
| The receiver had 1 to 7 of its 32 requests in flight at times. | The next request waited in the queue behind a burst of replies. |
| With those removed, the receiver's collector took 0.19 cores. | Waiting replies were copied to the young generation of 16 MiB. |
| A fleet node showed one pending partition for 35 s. | No key was stuck. The gauge left out the second source's scan, which a source with 1.6 cores of steal time answered at about 125,000 records/s. |

## Decisions

| Change | Why |
|---|---|
| `StepQueue` is a token bucket with 10 ms of credit, and runs steps for up to 1 ms in a turn. | The share is then the one that was computed. |
| A source sends and encrypts a reply in a step of its own. | That takes as long as its scan, and had counted as live traffic. |
| The 20% of a catch-up fall to 10% once live traffic takes over 85% of the loop. | A real 20% overloaded a source that had half a CPU; see below. |
| Both sides scan a batch of requests at once, one whole request on a thread (`StepBatcher`, `ChangeReader`). | No record moves between cores, and a live request waits no longer than for one scan. |
| The receiver stores a batch of replies at once, under a lock for each partition (`ParallelCopier`). The requests of a batch start in different partitions. | The shards and tickets of [live writes](node-threads.md) would serialize replies, each of which has few partitions. Records that might not fit, and all while a cut-off is open, stay on the loop. |
| A node that does not vote takes four tasks for each thread. | A fork and its join take about as long as one task of 0.2 ms, by estimate. |
| A second source that no pull uses joins a pull of 100,000 records at once, in a shuffled order. | Whichever reaches a key first sends it, so the faster source sends more, and no state divides the work. The recovery reserve still waits until every source has stalled. |
| A pull's lowest latency is exempt from the target of 40 ms. | See [the bug](../bugs/replication/long-round-trip-slows-copies.md). |

The conditions for a vote are unchanged: `Pull.isComplete`, `CatchUp.Task.isComplete`, and the flush before it.

## Measurements

Three TLS nodes on an EPYC VM, with logs in tmpfs, values of 200 bytes, and loopback. The driver was a variant of `measure_recovery restart rebuild` that also samples threads. Times run from listening to the vote.

4fc44505 and 87d75d6d ran alternately on a shared machine, with 4 M records, 200,000 writes/s and 8 s down. Each source had one CPU, and the receiver two, so the workers hardly count. No request failed.

| Build | Catch-up, s | Median second's p99, ms; usually 10 to 15 | Lost disk, s | Its p99; usually 7 to 8 |
|---|---|---|---|---|
| Old | 4.5, 3.7, 4.4 | 20, 14, 17 | 9.8, 10.9, 9.6 | 16, 18, 15 |
| New | 3.5, 3.5, 2.4 | 15, 17, 14 | 7.2, 6.0; the driver's time limit ended the third | 18, 16 |

The worst seconds had 15 to 127 ms before, and 17 to 76 ms now. The final build was not timed on a quiet machine with 4 CPUs for each node, and a rack's restart at 75% of capacity was not run.

Each change's own gain, in single runs of an intermediate build with switches, two clusters at a time on an otherwise idle machine, with 4 CPUs for each node: 15 M records at 700,000 writes/s, 6 s down.
That build had one task for each thread, and still the first two faults of the next section.

| Build | Catch-up, s | Lost disk, s | Median second's p99 in each, ms; usually 8 to 10 |
|---|---|---|---|
| 4fc44505 | 14.6 | 27.0 | 19; 14 |
| Token bucket and both sources, one thread | 10.8 | 16.0 | 16; 18 |
| And scans on the workers | 9.5 | 15.1 | 17; 24 |
| And storing on the workers: up to 80% of the sources' loops | 10.8 | 12.8 | 18; 23 |
| The same up to 95% | 11.7, 10.3 | 14.2 | 45, 17; 26 |

The runs of 14.6 and 11.7 s were the first on that machine, and had a usual p99 of 22 ms. So the pacing and the second source are most of the gain. The workers' gain for a restart is within the noise.

## What failed

- **A share of up to 95% of the source's loop** gained nothing. With encryption outside the share, and one source limited to half of its CPUs, the p99 was 720 ms against 18 ms for 4fc44505, although the catch-up took 8 s instead of 16. With encryption inside a share of 20%, three smaller runs had 234, 33 and 23 ms, against 19. The fall to 10% came after those, and was not measured on processes.
- **One queued step for each waiting reply.** Each step took four replies, so the queue grew, and a digest reply waited for 1 s behind it. This was on the main branch for 40 minutes.
- **The link's own estimate of its round trip** is 0 on a connection that the other node has opened.

Rejected by argument:

| Option | Why |
|---|---|
| Send without fingerprints where the receiver surely lacks the records | The list travels with the request, so it costs no round trip. Live writes fill up to half of an empty node during its copy, and their bytes would cross again. |
| Skip a slow second source, as a stalled one is skipped | It may hold the only other copy of a write that this disk has lost in a rollback. |
| Compare the second source's digests with the first one's | A slow source has missed copies. At 0.1%, two thirds of the sub-tables differ. |
| Scan on a worker while the loop goes on | It could read freed memory. |

## What stands in the way

- **The receiver is a new JVM.** Its compiler takes 0.3 to 0.4 cores throughout a catch-up of 10 s, and live writes take about half of its loop.
- **Each source scans every record that has changed since its watermark,** which is all of them after one reporting period. Digests spare the second scan only if no home has dropped copies.
- **Encryption stays on the source's loop.**

## A faster background pass lost

The goal is that missed keys converge within 120 s. A pull that finds few of them scans at the routine rate, which is slowest when both sources keep missing a few copies themselves.
That case ran with 5 M records of 20 bytes in 160 partitions, each overwritten once a minute, and with the gap delay of 2 s. A firewall rule kept a second client's 1,000 writes/s from each source in turn. The third home then missed 50 keys, three times.

| Each source lacks | Build | Seconds until the home has all | Event loops, cores |
|---|---|---|---|
| 0.2% of the writes | Shipped | 46, 55, 51 | 0.080 to 0.085 |
| | `faster-routine-repair.patch` | 45, 33, 53 | 0.092 to 0.100 |
| 0.6% | Shipped | 87, 15, 52 | 0.089 to 0.121 |
| | That patch | 45, 33, 13 | 0.102 to 0.135 |

The two builds ran side by side on busy CPUs. When the sources instead missed all writes for 3 s in every 16, the shipped build took 10, 31 and 4 s.
So it met the goal in every run, and the patch costs about 15% of the loop. **That is no bound:** by calculation, a pull in which every sub-table differs takes about 150 s, and twice that on a node with several replica sets. A fleet node's size was not run.

**Routine repair did not become cheaper.** A pull that ended one reporting period before the present would read only the records that have stopped changing, at about a third of the cost by the index's share of a scan. It was not built, because erasure relies on a round that covers every reported delete.

## Tests

`StepQueueTest.lateTimersDoNotReduceTheShare`, `CopyRateTest` and `SlowLinkCatchUpTest` fail when their change is removed. Without the partitions' locks, the copier's case of `ParallelAccessTest` crashes the JVM.
The random seeds have simulated workers, and half of them use both sources for any number of records.
