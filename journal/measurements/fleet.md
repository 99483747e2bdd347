# The fleet: 300 machines, 1,000 nodes, one billion records

Status: current for the commits that it names.

`docs/scale.md` has the method and the final figures. The first round's 300-machine, 30-machine and 1,000-node runs
used the code of commit 756c231. This is what happened on the way.

## Nine one-core machines first

At the fleet's load per node, write p50 was 28 ms and p99 76 ms, with the machines 77% busy, against 8
and 21 ms over loopback. The node itself took under half of that; the rest was the tunnel, the loop
device and steal time, all of which cost per message and per fsync rather than per record.

Ten power cuts of all nine machines, 19 s apart, under 20,000 writes/s with 90% of the meters going
silent one by one, the last with one node never returning: 1.8 M acknowledged writes, 0 wrong answers,
and all 296,369 high-water marks read back. The cluster served again about 10 s after each cut. The
log uses direct I/O, which this kind of power cut keeps even without fsync, so it mainly tests the
metadata files and the protocol; the simulator's crashes cover dropped and torn log writes.

## Fewer streams per node

With each home coordinating a third of every replica set, a node sends to all 8 co-replicas every
2 ms. `PreferredCoordinators` keeps each node's total and moves shares around cycles until the graph of
sets and nodes is a forest: 687 routes instead of 1,200 at 300 nodes, 16 instead of 30 at 9. Its own
gain in CPU or latency was not measured by itself.

## Five settings at once

Five clusters of 60 one-core machines, each with 4 load machines at 135,000 writes/s; 15 s after a
warm-up of 50 s; CPU from one node of each.

| Poll, commit | Compiler | Load generators | Node CPU | TCP segments/s | Per-second write p99 |
|---|---|---|---|---|---|
| 2 ms, 5 ms | C2 | by partition, linger 2 ms | 26% | 14,400 | about 85 ms |
| 4 ms, 8 ms | C2 | by partition, 4 ms | 26% | 10,100 | about 70 ms |
| 2 ms, 5 ms | C1 only | by partition, 4 ms | 29% | 10,400 | about 62 ms |
| 4 ms, 8 ms | C1 only | by partition, 4 ms | 20% | 10,300 | about 61 ms |
| 4 ms, 8 ms | C1 only | every node, 8 ms | 29% | 10,400 | about 80 ms |

On one core the C2 compiler competes with the event loop for the first minutes, which is most of the
difference between the first rows; after 10 minutes the defaults gave 50 to 66 ms. No setting reached
50 ms, and the slower pace would cost the 25 ms goal on real hardware, so the defaults stayed. **The
goal of p99 at most 50 ms is missed**, by about 10%. Acknowledgements still travel on the connection
of their request, in packets of their own; one connection per pair of nodes is the next thing to try.

## What the faults showed

- **Errors while the partition was installed.** All load machines saw 1 s latencies for about 4 s, and
  8 of 20 got 43,000 errors in all. Where we looked they were `OVERLOADED`, which a router answers when
  every home is 1.5 s behind. The likely cause is that installing the rules stalls one-core machines;
  that was not confirmed. One load machine also had 19,000 errors in 4 s with no injected fault, on
  about 5% of its keys: unexplained, and consistent with a stall of one host that ran two homes.
- **Proposing costs a second.** The proposer's 300 TLS handshakes made it `BUSY` for 1 s.
- **`UNAVAILABLE` during ring changes at 1,000 nodes** (82 of the 167 errors). On busy machines a home
  needed over 0.9 s to fetch the new ring, and its coordinator gave up. It now tells the router to
  retry. The fix was not rerun at that size.
- **Convergence at 1,000 nodes was not shown.** `verify` had compared 2,478 of 2,583 replica sets when
  we cut the power for the next scenario.
- **Thirty machines fell behind while they filled up**: for 70 s p99 was seconds, and 28 M third copies
  were dropped. The same load was easy once tables and logs had their size. New log segments are written
  with zeros first, which doubles disk traffic during growth, and first-touch page faults are slow here.

## Repair of large partitions

With 20,000 records in each partition, a 0.01% difference was repaired at:

| Version | Records/s |
|---|---|
| As it was: at least 25 ms between steps | 30 |
| No minimum delay after a step that scanned its limit | 35 |
| Also, leaves are fetched 64 at a time instead of after each comparison | 57 at first, 43 on average |

The first change alone did little, because every comparison was followed by a one-leaf fetch that still
waited 25 ms. What remains is the scan: three passes over a partition that is not in the cache, on two
nodes in turn. Stored digests below the partition would remove it, at a cache miss for every write.

Young collections of 34 to 75 ms were logged on these machines while they loaded, at a commit before the
work on pauses in `speed.md`. **A bound of 10 ms on event loop pauses during growth is not shown here.**

## Many nodes on one machine

A quarter of the size first, 250 small nodes on 8 cores (`scripts/many-nodes D 250 120`): all voting
after 141 s, 72 MiB each, 0 errors, 0 false verdicts, but the machine was saturated (0.028 core per node)
and p99 was 2.9 s. The small profile now polls every 50 ms instead of 20 ms: on the same machine,
all voted after 122 s and p99 was 1.1 s, again with 0 errors and 0 false verdicts.

The full size, on 32 cores, passed at its first attempt; `docs/scale.md` has the figures. The load average
reached 423 during the start, and steal time was 93 s in 10 minutes. The largest RSS, 78.7 MiB, is over
80 MB; it counts about 28 MiB of the JDK's pages that all nodes share. The one cold client, which opens
1,000 connections at the full rate, had errors for 12 s.

## The steady hour

It ran on the code of the commit "Poll at a fixed interval under steady load". All twelve samples were
flat; a node used 0.20 core. The cold start had 27,606 errors in its warm-up, while ten JVMs compiled on
8 cores. The power cuts on nine machines used the same code.

## Second round, at commit e9c1e83

It closes three gaps of the first: convergence and ring changes at 1,000 nodes, the smallest fleet, and
pauses during growth. All machines shared their hosts. No run had a wrong answer.

### 1,008 nodes

The first round had 1,000 nodes in racks of 360, 320 and 320, write p99 of 770 to 980 ms, 167 errors
while a machine was replaced, and 57 s of errors after the power cut. This round has 42 nodes on each
of 24 machines, so the tokens align (1,344 replica sets instead of 2,583), and p99 is 300 to 430 ms.
The code changed too, and the two gains were not separated. Each scenario ran once.

**The partition.** With `--silent-percent 5 --silent-after 110 --silent-spread 100`, about 202,000
meters wrote for the last time while one rack was cut off. Sums of all nodes' counters:

| Seconds after healing | 1 | 21 | 41 | 51 | 61 | 71 | 81 | 91 |
|---|---|---|---|---|---|---|---|---|
| Repaired records, thousands | 0 | 30 | 47 | 90 | 187 | 211 | 212 | 213 |
| Repair traffic, MB | 0 | 118 | 170 | 250 | 487 | 546 | 577 | 604 |

Most of the repair comes after 50 s, which fits the small profile's repair interval of 60 s. Before the
partition, background repair under this load sent about 300 MB a minute, so about half of the 546 MB
is not due to the fault. A `verify` that began 5 s after healing reported 29,597 differing keys, which
shows that the check sees the damage; its digest requests are in the traffic above.

`verify` is slow on a loaded small-profile ring: 778 of 1,344 sets in 81 s, because writes in flight make
it descend into every partition, 16 sets at a time, and each round trip waits for a 100 ms commit. That
is why it had not finished in the first round. Without load it takes 6 s, so we stopped the load 88 s
after healing and ran it again: equal.

**The replaced machine** caused 0 errors in five ring changes, so the fix for `UNAVAILABLE` holds at this
size. The only `DOWN` verdicts before the power cut were for the cut-off rack's nodes and for the 42
destroyed ones.

**New small nodes fetch the same records many times.** The 42 nodes hold 504,000 records, and their
sources sent 12.3 M. A fetch reply may exceed 1 MiB, a small node's commit buffer takes 512 KiB of it
unless it is empty, and under load it seldom is; `Pull` then discards the reply and asks again. It costs
traffic and time, and no data. On one four-core machine, with 12 small nodes, 48,000 meters and
3,240 writes/s, we replaced a node of 12,000 records three times with each version:

| `RepairSource` ends a reply at | Records sent | Seconds until it votes |
|---|---|---|
| 1 MiB (e9c1e83) | 486,562, 525,280, 525,834 | 12, 13, 13 |
| An eighth of the commit buffer, and at most 1 MiB (shipped) | 20,142, 18,858, 18,777 | 10, 9, 10 |

That limit first came from the source's buffer alone, which did not help a small node among default ones.
The request now carries the puller's limit. In the simulator (`FetchSizeTest`), a node that joins under
load needs 1,998 records, and its sources send:

| Limit | Equal buffers | The sources' buffers are 32 times larger |
|---|---|---|
| 1 MiB | 15,800 | 5,942 |
| The source's | 2,041 | 20,213 |
| The lower of the source's and the puller's (shipped) | 2,041 | 2,022 |

**Cold load generators.** Each completed almost nothing for its first 2 to 3 s, even with `--ramp-up`.
One machine had 14,344 and 12,206 errors in the fourth second of two of its three runs. We assume the
TLS handshakes of a cold JVM with hundreds of nodes, and did not confirm it.

### The smallest fleet

The full load from 10 load machines, measured for 180 s after a warm-up of 60 to 150 s that began with
`--ramp-up`. Ranges are over the load machines, or over the servers for steal time. The data was on a
loop device unless the row says otherwise. Runs with the same number overlapped, on separate machines.

| Run | Servers | Load generators | Write p99, ms | Errors | Copies dropped | Node cores | Median steal time (highest) |
|---|---|---|---|---|---|---|---|
| 1 | 30 × 2 cores | linger 4 ms | 41 to 86 | 0 | 0 | 12.0 | 2.9% (11%) |
| 1 | 30 × 2, two nodes on each | 4 ms | 89 to 143 | 0 | 888,131 | 15.9 | 10.7% (19%) |
| 2 | 30 × 2 | 2 ms | 60 to 154 | 0 | 23,948 | 12.3 | 4.9% (12%) |
| 2 | 30 × 2, no loop device | 4 ms | 52 to 121 | 0 | 169 | 12.8 | 5.0% (15%) |
| 2 | 15 × 4, no loop device | 4 ms | 54 to 475 | 87,008 | 146,637 | 10.0 | 3.3% (7%) |
| 3 | 30 × 2 | 4 ms, batches of 1,024, ZGC | 35 to 45 | 0 | 0 | 11.9 | 3.4% (9%) |
| 4 | 24 × 2 | as in run 3 | 64 to 127 | 0 | 222,575 | 11.4 | 6.6% (13%) |
| 5 | 30 × 2, new nodes | as in run 3 | 36 to 59 | 0 | 0 | 12.6 | 3.6% (13%) |

- With `--ramp-up`, five of the six fills of empty nodes gave no errors, and run 5's gave 49,980. In the
  first round up to 3% of a load machine's requests failed.
- Two nodes on a machine use a third more CPU and are slower. We had expected the second event loop to
  help, but a node needs only 0.4 core: the machines were 60% busy, two thirds of it outside the node.
- The errors on 15 machines were all `OVERLOADED`, at one load machine, in five separate seconds. No node
  was `BUSY` or `DOWN`, and we did not find the cause.
- Run 3 differs from run 1 in four ways that were not separated: the batch size, the load generators'
  collector and pre-touched heap, nodes that had run for 13 minutes, and no other fleet running at the
  same time. The nodes' settings were the same.

Run 5 repeats run 3 from empty nodes: 8 of 10 load machines were at 45 ms or less, and the others at 53
and 59 ms. **The goal was met in one of these two runs.** 24 machines carried the load but missed the
latency, with more steal time than the runs on 30, so 21 were not tried.

### Pauses while a table grows

Three nodes with `--memory-limit 13g`, and two load machines, each with `--meters 111000000 --value-size 8
--share-count 2 --write-rate 225000 --read-rate 5000 --ramp-up 30 --warmup 30 --duration 360`. The nodes
recorded `jdk.GCPhasePause`, and `jdk.MethodTrace` with a threshold of 3 ms for `PartitionIndex::grow`,
`HugePageSupply::takePage`, `RecordStore::write`, and Netty's `processReady` and `runAllTasks`, among
others. On nodes with 0.7%, 8% and 32% steal time, the longest batch took 11.2, 11.2 and 56 ms, the
longest wait for a page 10.9, 10.8 and 19 ms, and the longest pass over all connections 13.7, 24 and 576 ms.

**The bound of 10 ms is missed, by 1 ms on the quietest machine.** There, one batch in 274 s took over
10 ms: it waited 10.9 ms for a huge page that the supply threads had not yet faulted in. Only one index
growth took over 3 ms. The young collections of 34 to 75 ms of the first round are gone.

The event loop's passes of over 10 ms are mostly not due to growth: that machine had 22 in 274 s of
growth and 20 in 118 s of overwrites, and its five longest during growth contained no store call of 3 ms.
The machine with 8% steal time had 148 and 18, so there growth does make them more frequent. The third
machine lost 32% of its time to steal during growth and 58% afterwards; it was reported `BUSY` several
times, and its figures measure the host. The tracing's own cost was not measured.

These tables took 87 bytes for each record, against 74 on nine nodes. That fits the indexes' sizes, which
are powers of two: 6,800 records in 16,384 slots here, and 20,000 in 32,768 there.

## Third round, at commit a973efe

The wait for a huge page is fixed; [storage-table.md](../decisions/storage-table.md#no-wait-for-a-huge-page) has the
causes and every run. One start of that measurement was discarded unread, because a script error had left
half of its load generators out.

The first round's 300 machines (756c231, linger 4 ms, default collector and batch size) had write p99 of 50
to 66 ms, and 142 ms at one load machine; for paused nodes' keys, 42 to 112 ms and 233 ms. A node used 0.26
core and 360 MB.

### Rehearsal: the linger

30 one-core machines with 4 M meters, and two four-core load machines at 135,000 writes/s each, with ZGC
and batches of 1,024. The code was bfc17c0 with the page fix. All runs in order, each with 0 errors:

| Linger | Measured | Write p99 of the two, ms | Read p99, ms | Their steal time | Idle time of two servers |
|---|---|---|---|---|---|
| 4 ms, from empty | 180 s | 41, 65 | 37, 62 | 2%, 6% | |
| 8 ms | 40 s | 31, 28 | 27, 25 | 1%, 1% | 47%, 43% |
| 2 ms | 40 s | 50, 54 | 49, 52 | 2%, 7% | 24%, 20% |
| 4 ms | 40 s | 40, 38 | 35, 34 | 6%, 2% | 31%, 29% |
| 12 ms | 40 s | 33, 35 | 29, 32 | 8%, 3% | |
| 8 ms | 40 s | 30, 29 | 27, 25 | 4%, 1% | |
| 16 ms | 40 s | 34, 43 | 29, 41 | 0%, 6% | |
| 4 ms | 40 s | 40, 44 | 37, 40 | 1%, 4% | |

The tuned generators alone would have had no margin. With 4 ms a node used 0.17 core of a machine that was
62% busy; the rest is per packet and per fsync. Waiting 4 ms longer cut a server's TCP segments from about
13,000 to 10,000 a second, and p99 by 10 ms. We had only tried a shorter linger before on such a fleet with
sharded generators. The two-core fleets of the second round were not rerun with 8 ms.

### 300 machines

One run, with the command in `docs/scale.md`, and then the pauses with `--ramp-up 20 --warmup 55
--duration 130` and a `--fault-window` for each. There were no errors, in the warm-ups either.

| Load machine | Steal time | Write p99, ms | Read p99, ms | Run with pauses: write p99 | For paused nodes' keys |
|---|---|---|---|---|---|
| 0 | 4.6% | 36.6 | 33.5 | 37.1 | 59.4 |
| 1 | 0.6% | 37.1 | 33.3 | 33.3 | none |
| 2 | 16.0% | 36.9 | 34.0 | 36.9 | 57.9 |
| 3 | 10.4% | 37.9 | 35.3 | 30.7 | 56.1 |
| 4 | 1.3% | 34.6 | 29.6 | 35.1 | 42.8 |
| 5 | 2.5% | 36.6 | 35.1 | 45.8 | 76.3 |
| 6 | 3.4% | 40.2 | 37.6 | 32.4 | 54.0 |
| 7 | 2.2% | 32.1 | 29.2 | 32.0 | 35.8 |
| 8 | 3.7% | 34.3 | 31.4 | 31.9 | 43.0 |
| 9 | 4.4% | 33.5 | 29.7 | 34.3 | 54.8 |
| 10 | 2.8% | 36.9 | 33.0 | 38.1 | 45.3 |
| 11 | 3.7% | 31.1 | 28.8 | 31.0 | 65.0 |
| 12 | 0.4% | 33.0 | 29.3 | 34.8 | 41.5 |
| 13 | 1.5% | 33.3 | 30.0 | 34.3 | 34.8 |
| 14 | 1.0% | 33.0 | 31.9 | 36.1 | none |
| 15 | 4.4% | 35.6 | 32.3 | 33.5 | 52.7 |
| 16 | 1.5% | 33.3 | 31.2 | 32.0 | none |
| 17 | 34.4% | 85.0 | 82.4 | 68.1 | 59.9 |
| 18 | 1.3% | 34.8 | 31.2 | 31.9 | 34.6 |
| 19 | 3.1% | 40.2 | 37.1 | 43.0 | 38.1 |

**The goal of 50 ms is met at 19 load machines and missed at one.** That one's latency followed its own
steal time (correlation 0.79 over 118 intervals of 5 s):

| Its steal time | Under 10% | 10 to 25% | 25 to 35% | Over 35% |
|---|---|---|---|---|
| Intervals | 4 | 6 | 37 | 71 |
| Median of each second's write p99, ms | 31 | 44 | 59 | 70 |

The generators report percentiles and no histograms, so the p99 of all requests together is not known. We
did not replace that machine and run again. The gain over the first round comes from the code, the
generators' JVM options, the batch size and the linger, of which only the linger was measured by itself.

No node was `SUSPECT` or `BUSY` during the ten minutes, and afterwards only the 12 paused ones were. The
pauses lasted 1.84 to 1.99 s. The first one overlapped the last seconds of the warm-up at about half of
the load machines.

## The smallest fleet of release 0.1.0

Moved from the manual, because it needed tuned options and a ramp-up.

The same full load on two-core machines with one node each, from 10 four-core load machines, at commit
e9c1e83. The store was full before each measurement of 180 s:

    LUMEN_JAVA_OPTIONS='-XX:-UseG1GC -XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch' lumen bench ... \
        --linger 4ms --batch-size 1024 --ramp-up 60 --warmup 120 --duration 180

| Machines | Write p50 | Write p99 | Read p99 | Errors | Copies dropped | Node CPU, all nodes | Steal time |
|---|---|---|---|---|---|---|---|
| 30 (60 cores), already filled | 18 to 20 ms | 35 to 45 ms | 33 to 44 ms | 0 | 0 | 11.9 cores | 0.3 to 9% |
| 30, from empty | 18 to 21 ms | 36 to 59 ms | 35 to 61 ms | 0 | 0 | 12.6 cores | 1 to 13% |
| 24 (48 cores), from empty | 21 to 28 ms | 64 to 127 ms | 64 to 146 ms | 0 | under 0.1% | 11.4 cores | 1 to 13% |

**30 machines are the smallest fleet that held p99 at 50 ms or less, and they have no margin:** in the
second run, 2 of the 10 load machines exceeded it, and 50,000 requests failed during the warm-up. The
first run had a warm-up of 60 s, on nodes that had been under load for 13 minutes. With the load
generators' default collector and batch size, write p99 was 41 to 86 ms; with two nodes on each machine
as well, 89 to 143 ms. 27 machines were not tried.

## 300 machines at commit 305fae3

Moved from the manual. Runs of 10 to 26 s, after 12 to 30 s at the full rate.

| Clients | Write p50 | Write p99 | Read p99 | Goal for p99 | Write p99 of the median load machine | Errors (in warm-up) |
|---|---|---|---|---|---|---|
| Java, batches of all keys | 56 | 122 | 106 | 35 | 111 | 0 (0) |
| The keys of a node paused for 2 s | 57 | 118 | 107 | 50 | | |
| Java, sharded (`--share-by-partition`) | 9.4 | 42 | 48 | 16 | 19 | 0 (0) |
| The keys of a node paused for 2 s | 8.8 | 79 | 89 | 25 | | |
| The keys of a killed node | 8.1 | 26 | 28 | 25 | | |
| Java, all keys, `--batch-size 2` | 36 | 7,700 | 7,700 | 35 | 91 | 988,000 (0) |
| Cluster-aware RESP (`--protocol resp`) | 50 | 1,280 | 1,180 | 100 | 231 | 0 (350,000) |
| RESP batches at arbitrary nodes (`--protocol resp_batch`) | 274 | 2,670 | 2,670 | 200 | 2,650 | 0 (0) |
| The same at a quarter of the rate, run first | 139 | 387 | 336 | | 387 | 0 (27,000) |
| HTTP batches at a quarter of the rate (`--protocol http`) | 131 | 367 | 311 | | 369 | 0 (0) |
| Prototype, all keys, timed per record | 18 | | | | 38 | |
| Prototype, sharded | 5.1 | | | | 8.5 | |

- The errors with `--batch-size 2` and with cluster-aware RESP are all from one slow load machine.
- The median machine's CPU load was 56% with all keys and 34% with sharded clients, of which the node's
  process used 26 and 15 points. 18 pauses caused no `DOWN` verdict.
- The prototype's p50 is also that of its median load machine.

| Scenario, with batches of all keys | Result |
|---|---|
| New, empty nodes and new clients | 0 errors. The median load machine's p99 is 1.9 s in the first second, and within twice its steady value after 10 s. |
| Each 15 s interval's writes within 3 s (`--burst 3`), for 30 s | 0 errors; write p50 1.5 s and p99 3.8 s |
| One rack of 100 nodes killed and restarted | 0 errors. The median load machine's p99 is up to 820 ms, and within twice its steady value after 26 s (goal: 10 s). |
| Power cut of 30 machines with the same load per node (commit 4cc93a6) | The first writes succeed 9 s after the processes start, and all after 15 s (goal: 10 s). |

## 15 two-core machines at commit 6bc3477

One run overlapped a file copy to the machines: 0 errors, write p50 24 ms, and p99 165 ms on the median load machine and
4,293 ms over all. docs/scale.md has its repetition. The prototype was not run on these machines. On 300 machines it
reports one p99 for each load machine and no histogram, so only the median machines are compared.

## Release 0.2.0

[docs/scale.md](release-0.2.0-scale.md) has the figures, and [this page](fleet-earlier-figures.md) those that it had before. The hosts were
far noisier than then, and six of the machines were lost within 30 minutes, among them that of the steady hour.

| Commit | Runs | Conditions |
|---|---|---|
| 19dbbe2 | The rack cut with 200 clients | A build with counters. 49,000 of the errors were `OVERLOADED` from relays. |
| ff02a53 | The burst | Clients of that build with counters, on nodes of 19dbbe2 |
| 1243477 | 200 clients, 3 times the load, RESP, HTTP | Our own seeds, checks and 1,008 nodes loaded up to 176 other cores meanwhile, which was a mistake. One load machine was lost with its results for 3 times the load and cluster-aware RESP. The runs at 3 times the load had 90 s of warm-up. |
| f45c653 | Sharded, the prototype, the rack restart, 20 clients, the rack cut and power cut, 15 machines, 1,000 nodes, steady load | The prototype's p99 is over 16 of its 20 clients, with commits and a linger of 2 ms. The rack restart's is over 17. |

Two runs of 1243477 were repeated because of that other load. 20 clients on new nodes had a p99 of 684 ms, and **10,790 errors** in
their first 3 s, all on a load machine with 49% steal time. Sharded clients had 102 ms over 19 load machines, 24 ms for a paused
node's keys and 52 ms for a killed node's.

### Is the higher p99 a regression?

Three rings of 99 nodes ran at once on interleaved machines, each with 13 clients with all keys, for 45 s after 90 s. One run.

| Build | Write p50 | Write p99 | Median load machine |
|---|---|---|---|
| 5b291d2 | 37 | 113 | 96 |
| f45c653 | 33 | 122 | 102 |
| The same without the limit of 8 sockets for each turn | 47 | 268 | 261 |

So the forwarded path shows none. The relayed path and RESP were not compared, and the third ring may have had a slow machine.

### 1,000 clients on 40 machines

All three runs had nodes of f45c653, and lasted 35 s.

| Clients | Nodes | Errors | Course |
|---|---|---|---|
| f45c653 | A rack had restarted 90 s before; two machines were lost at about that time | 5.9 M | They rose tenfold after 10 s, and stayed. |
| f45c653 | 100 s after a power cut | 11.0 M | No recovery |
| 1243477, on 39 of the machines | 100 s later | 3.1 M | They fell steadily, and ended after 33 s. |

The two clients differ only in d138810, which hedges stalled relayed frames and so opens and uses three times the links. The nodes
were also warmer in the last run, so this is no proof. **f182f09 reverts that commit,** because an overload that does not end is worse
than a slow relay. The same load had only 137,815 errors with an early form of 7d6ad20, on warm nodes of another cluster, so a further regression
is not excluded.
