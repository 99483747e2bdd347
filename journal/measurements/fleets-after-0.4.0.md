# The fleets after 0.4.0

Status: current.

## Questions, written before the runs

One machine has no real packets, one disk, and no hosts that take CPU time from single nodes.

1. On a fifth of the national fleet, before any speed work: where do a restart, a rack's restart and a lost disk spend their time, and what kind are the errors of new clients with all keys? [The runs of 0.4.0](release-0.4.0-fleets.md) traced none of these.
2. On the national fleet, after the changes: what is the new table, and do 80 and 1,040 new clients with 20 replica sets still get errors? They showed only at that size.
3. On 300 machines, after the changes: do RESP batches still collapse, and do 1,000 new clients get errors? Both showed only at that size.
4. Added after the national run, whose hosts took three times as much CPU time as those of 0.4.0: does a node of that size, with its own 4 cores and disk, vote sooner than with 4fc44505 on the same machines?

## Method

As [for 0.4.0](release-0.4.0-fleets.md#method): EPYC VMs on shared hosts, TLS, defaults, real disks, and a user-space tunnel with a round trip of 2 ms. **Each figure is one run**, unless noted. No answer was wrong.
"Median" is the median load machine. Errors have their causes from `bench`'s new report.

## The trace: a fifth of the national fleet

Commit 957e3298, before the speed work. 12 servers and 16 load machines with 4 cores; 100 M meters and 1.66 M writes/s. A server lost 0.28 cores to steal time in the median. It took 26 core-hours.

| Phase | Result | Where the time went |
|---|---|---|
| A killed node votes | 25 s | 9 s replaying a log of 11 GB with all cores busy; 16 s of catch-up, with 2 cores idle on the receiver |
| A rack restarts | 26, 55, 57, 96 s | The last waited 35 s with one pending partition, while a source lost 1.5 cores to steal time. By reading, that was the second source's confirmation. |
| A lost disk votes | 96 s | 14 s until its warm-up ended; then a copy at 55 MB/s, with at least 1.4 cores idle |
| 16 clients with all keys | p99 of 30 to 70 ms in most seconds; then 3 to 5 s and 247,165 errors | Nearly all errors were of one replica set, while two disks stalled for seconds. The writes expired unsent. |
| 208 new clients | No error; p99 of 2 s for 3 s | The load machines had 0.2 idle cores, and their compiler took 0.7. The servers had 1.7 idle cores. |
| 1,040 new clients, 65 on a machine | 1.0 M errors, 94% unsent | The load machines had a run queue of 70. Their threads waited for one lock, and starved the compiler. |

What followed: [slow homes](../decisions/slow-homes.md), [the replay](../decisions/replay-pipeline.md), [the catch-up](../decisions/parallel-catch-up.md), [the cost of stalls](../decisions/cost-of-stalls.md) and [warm starts](../decisions/warm-start.md).

## The 300 machines

Commit 81017011. 300 servers with one core and 40 load machines with 6; 40 M meters and 2.7 M writes/s. A fifth of the servers were sampled; they lost 10 to 20% to steal time. It took 134 core-hours.

| Phase | 0.4.0, on other hosts | Now | A median server's core |
|---|---|---|---|
| 20 RESP clients on new nodes, 160 s | 151 M errors; 1.6 M writes/s; p99 25 s | **1.47 M errors**; 2.5 M writes/s; p50 **2.5 s**, p99 4.4 s | Node 0.32, tunnel and kernel 0.4, steal 0.16, idle 0.11 |
| The same on warm nodes, 70 s | | **1.90 M errors**; p50 **3.3 s** | The same |
| 20 Java clients with all keys (100 ms) | 311 ms; 908 errors | **230 ms**, median 94; no error | |
| 200 (150 ms) | 408 ms | **457 ms**, about 200 in most seconds; no error | Node 0.27, steal 0.10, idle 0.21 |
| 1,000 new ones | 9,287 errors; median 1.1 s | **14,367 errors**; median about 550 ms after 4 s | Node 0.27, steal 0.14, idle 0.16 |

The RESP collapse has ended, but **a standing queue remains, and its cause is not traced**. It is no cold start. The busiest servers had no idle time, and 7 became `SLOW` in the first run.
A batch waits for the slowest of 100 replica sets, and its client cannot avoid a slow gateway; that is a guess. `--read-rate 0` was not run.
Of the 1,000 clients' errors, 93% were on one load machine. Those with a recorded cause nearly all expired unsent, for lack of credit.

## The national fleet

Commit a05141da. 60 servers and 80 load machines with 4 cores; 500 M meters and 8.3 M writes/s. **These hosts were far busier than those of 0.4.0:** a server lost 0.68 cores to steal time in the median (then 0.25), and 1.8 at the 90th percentile (0.9).
So the figures are no comparison of releases. It took 290 core-hours, of which about 100 were wasted: the first attempt began 29 s after its command, instead of the script's 60 s, and 74 load machines missed that time.

| Phase | The limit | Half of the machines; 90%; the last | A median server's 4 cores | Why the last were last |
|---|---|---|---|---|
| Fill | 58 s | 92; 196; 264 s | Node 1.09 (loop 0.54, page faults 0.25), tunnel and kernel 0.7, steal 0.75, idle 1.2 | The last lost 2.3 cores, missed copies, and waited for repair. |
| Steady: a load machine's p99 in its median second | 5 ms | **71 ms; 7.5 s; 36 s**. The p99 of all was **33 s**. | Node 0.75 (loop 0.51, workers 0.12, log 0.05), tunnel and kernel 0.8, steal 0.68, idle 1.5 | The clients of two replica sets fell behind for good. The errors of one name three nodes: two lost over 2 cores, and the third missed copies with idle CPUs. |
| Steady: CPU | 0.15 cores | 0.75; 0.91; 1.15 cores, so **180,000** writes per CPU-second | The same | Repair, at 5.6 MB/s: **3.6% of the copies were dropped**, so this throughput does not count. |
| The keys of three paused nodes; of a killed one | 5 ms | **17.7 s, 16.8 s, 72 ms; 252 ms** | | The first two include clients that were already seconds behind. |
| A killed node votes | 12 s | **83 s**: 15 of replay, 68 of catch-up | That node: loop 0.63, waiting for a CPU 0.23, workers 0.3, steal 0.7, idle 0.8 | Its loop was saturated by live writes and the catch-up. |
| A rack restarts | 12 s | **49; 103; 193 s**; the first after 21 | Restarted: node 1.13 (loop 0.53), steal 0.44, idle 1.3 | The last lost 2.2 cores, and stored only half of its live copies. |
| A lost disk | 20 s | Not timed: that node's restart had lasted until the load's end | | |

Five load machines had errors: 44 M, of which 43.7 M were never sent, because their backlog reached 100 s. The other 75 had none.

Clients with all keys ran on nearly empty tables. 80 had **25.7 M errors** in 50 s, and 1,040 had **49.6 M** in 40 s, nearly all unsent. Both releases then ran once on these machines, with 80 clients on new nodes for 40 s:

| Build | Errors | Median's p50; p99 | Dropped copies a second | Median steal time |
|---|---|---|---|---|
| 4fc44505 | 2.2 M | 2.7; 4.3 s | 5.5 M | 0.19 cores |
| a05141da | 3.1 M, 95% on the replica set above | 1.2; 4.2 s | 4.0 M | 0.12 |

**What stands in the way.** With all keys, a call waits for every replica set, and one set with two starved homes has no quorum that keeps up. No routing hides that; only moving its partitions would.
A node's event loop is the other limit: it needs half a core at this load, and a host that takes half of its CPU time leaves it no spare time for a catch-up.
The surge and the power cut were not repeated.

## A restart, against 4fc44505 on the same machines

Three separate replica sets, each with three 4-core servers and four load machines: 25 M meters at 415,000 writes/s. Each ran both builds on new nodes, one set in the other order. The node was down for 5 s. Both tables took 37 core-hours.
In five of the six runs, one server lost 1.1 to 1.8 cores to steal time; in the first set's old run, 0.5. The p99 is that of the median second, and was 17 to 23 ms before the fault.

| | 4fc44505 | ff084300 | Goal |
|---|---|---|---|
| A killed node votes, s | 56, 86, 39 | **45, 40, 53** | 24 |
| The p99 meanwhile, ms | 28, 199, 102 | **112, 145, 5,947** | Twice the usual |
| A lost disk votes, s | Over 122, over 90, 115 | **50, 73, 101** | 40 |
| The p99 meanwhile, ms | 26, 245, 173 | **51, 657, 11,665** | |
| Errors | None | 0, 0, **234,484** | |
| Cores of the set before the fault | 1.6, 1.7, 1.6 | 1.6, 2.2, 2.0 | |

So a lost disk is copied sooner, a restart's gain is within the noise, and **the p99 beside a starved source was worse in five of six cases**. In the worst run that source lost 2.1 cores, against 1.7 with the old build, and its workers ran twice as much.

The guess was that its event loop waits for starved workers. `no-fork-beside-live-requests.patch` removes that wait. New machines ran three builds in rotation, with the kill at second 70, while real-time busy loops took a third of one source's CPU time.

| Seconds until the vote; p99 in ms | 4fc44505 | ff084300 | With the patch |
|---|---|---|---|
| Set 1 | 28; 30 | The load did not start. | 21; 27 |
| Set 2 | 57; 37 | 41; 41 | 38; 82 |
| Set 3, whose other source lost 0.6 to 1.5 cores to steal time | 64; 141 | 51; 166 | Over 75; 93 |

No request failed. **That neither repeats the worse p99 nor shows a gain of the patch**, so the patch is not shipped, and the known issues list the suspicion. A rack's restart at 75% of capacity was not run.
