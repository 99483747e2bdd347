# Release 0.4.0 on the two fleets

Status: current.

## Questions, written before the runs

One machine cannot answer these: it has 32 cores, 125 GB, one disk, no real packets and no power cut.

1. A rehearsal on two replica sets of the national fleet: do the scripts work, and does a set hold twice its share with one machine down, and come back from a power cut? Neither has been run in this release.
2. The national fleet on the release's code, through every row of the target: a paused and a killed machine's keys, batches of all keys, 1,000 new clients, the surge and the power cut have not been run on it.
3. The brief's fleet on the release's code: 20 clients, the faults, the surge, RESP and the power cut have not been run since 0.2.0, and the cold start of 1,000 clients has changed. Does the late tail of 1,000 clients come from their hot keys?

## The rehearsal

Commit 0f5d54da on 6 servers and 8 load machines, each with 4 cores: 50 M meters and 830,000 writes/s. It took 17 core-hours. No answer was wrong.

| Phase | Result |
|---|---|
| The first minute | Write p99 of 20 to 30 ms on the median load machine |
| From second 59 | **Four of the six servers lost over 2 of their 4 cores to steal time**, and their commits took 10 to 16 ms. The load fell up to 25 s behind. A killed node voted after 70 s, a rack after 95 s, a lost disk after 109 s. |
| The rack's restart | 2.1 M errors. The schedule was wrong: the killed node of another rack did not vote yet, so its replica set had no quorum. All restarts are now in one rack. |
| 104 new clients with all keys | 761 errors, all on one load machine that was 3 s behind |
| Twice the load for 200 s with one machine down, on calmer hosts | No error; a p99 of about 35 ms in most seconds, and 0.75 cores a node |
| A power cut of all servers, with 16 M meters | They voted 14 to 24 s after their start, and every acknowledged write read back. |

With that much steal time, the worker threads waited for a CPU three times as long as they ran. Whether one thread would have done better there was not tested.

## Method

AMD EPYC VMs on shared hosts, whose processors differ, with TLS, defaults, logs on real disks, and a user-space network tunnel with a round trip of 2 ms. The tunnel takes its CPU from each machine.
Values have 200 bytes, and calls up to 256 records. **Each figure is one run.** Every phase has new client processes, with no ramp-up. Each server ran

    lumen cluster start --directory DIRECTORY --nodes 1 --first-index INDEX --total-nodes COUNT --host HOST --seeds SEEDS --credentials CREDENTIALS
    measure_fleet faults START INDEX DIRECTORY

and each load machine `measure_fleet load START INDEX PREFIX OPTION...`, with the options of the tables. `record_machine` sampled the machines. "All" is the p99 of all machines' histograms, by `bench-merge`,
and "median" that of the median load machine. A power cut drops unsynced writes; the load then had `--silent-percent 50 --save-marks`, and was followed by `--verify-marks`.

## The national fleet

Commit c78fc5fa, and 0f35e788 for the power cut. 60 servers and 80 load machines, each with 4 cores; 500 M meters, 8.3 M writes/s and 1.2 M reads/s; `RECOVERY_SECONDS=100`. It took 260 core-hours.
A server lost 0.25 cores to steal time in the median, 0.9 at the 90th percentile, and up to 2.4. The load machines lost as much. A commit took 1.4 ms in the median, and up to 16. **No answer was wrong.**

| Phase and options | Result | Goal |
|---|---|---|
| `--share-by-partition --warmup 120 --duration 380`, from empty tables and through all faults | **No error** in 4.15 billion writes | |
| Its first second; seconds 5 to 60 | The median's p99 was 431 ms; 21 to 51 ms | |
| Seconds 120 to 180 | Write p50 9.7 ms. p99 of all: writes **104 ms**, reads **88 ms**. The median's write p99 was 17 to 23 ms in each second. | 25 |
| The same | 28.6 cores of the nodes, so **290,000** writes per CPU-second; 39 cores of the clients | 500,000 |
| The same | **0.44% of the writes missed a copy**, so by the rule of 99.9% this throughput does not count. Nine tenths of the servers dropped under 1,100 copies a second, and one 9,400. | 0.1% |
| The keys of three paused nodes: write; read p99 | 21; 15 ms, **541; 377 ms**, and **35**; 22 ms. The second was in the replica set of the first, 10 s later. | 25 |
| The keys of a killed node, for 10 s | **1,442; 354 ms.** A co-replica lost 2.3 of its 4 cores to steal time just then. | 25 |
| That node votes | After **80 s** | 30 |
| A rack restarts | Half vote after 30 s, and the last after **53 s**. The median's p99 was at most 49 ms, and the worst machine's **2.8 s**. | 30 s; 250 ms |
| A lost disk votes | After 77 s | 120 |
| 80 clients with all keys: `--clients 1 --warmup 20 --duration 30` | **172,903 errors** in the first 18 s, none later. p99 of all: **1,163 ms**, reads 598. | 0; 100 |
| 1,040 clients with all keys, idle for about 10 s before: `--clients 13 --duration 40` | **2.5 M errors** (0.7%), in nearly every second. The median's p99 was **4 s**. | 0 |
| 16.6 M writes/s with one machine down: `--share-by-partition --duration 300` | 16.58 M writes/s, at 445,000 per CPU-second. The median's p99 was 23 to 55 ms in each second after the third. **Three load machines fell up to 23 s behind, and never sent 5.7 M requests** (0.1%). | 0 |
| A power cut of all servers, with 160 M meters, because that volume has 8 GiB | All 160 M meters read back. No request failed from 33 s after the start. Half voted after 15 s, 58 within 45 s, one after **62 s**, and **one never** | 45 s |

The node that never voted showed [a bug](../bugs/replication/empty-interval-stops-catch-up.md), which is fixed. The fleet was not run again with that fix.

### Where the time goes

| Phase | The limit, as [counted before](where-the-time-goes.md) | A median server's 4 cores | Why the last were last |
|---|---|---|---|
| Fill | 58 s | Node 0.90 (loop 0.46), tunnel and kernel 0.7, steal 0.21, idle 1.9 | Steal time of up to 2.1 cores, and commits of 16 ms there |
| Steady | 0.15 cores; 5 ms | Node 0.48 (loop 0.40, log 0.04, workers 0), tunnel and kernel 0.7, steal 0.25, idle 2.3 | Machines that lost 1.6 to 2 cores to steal time |
| A rack restarts | 12 s | Node 0.52; a restarted one 1.8, with 0.55 in workers | Not traced |
| 80 clients with all keys | | Node 0.67 (loop 0.55), tunnel and kernel 1.0, steal 0.18, idle 1.9; 87,000 segments a second out, against 26,000 | Not traced. A call waits for the slowest of 20 replica sets, and one server lost 2.4 cores. |
| 1,040 clients | | Node 0.72 (loop 0.58), idle 1.7. The load machines had only 0.56 idle cores. | Not traced. With 20 replica sets, clients use no relay, so each opens its own links. |
| Surge | 0.3 cores | Node 0.62 (loop 0.53), tunnel and kernel 1.0, steal 0.27, idle 1.7 | Two servers lost over 2 cores, and got 55 to 60% of their copies. Which machines delayed the three clients was not traced. |

**What stands in the way.** The median machine is half idle and meets the latency goal. The tail follows machines that lose half of their CPU to their host: while one home is away, no hedge can hide a second.
Clients with all keys have no such explanation that was measured, and this was their first run at this size. CPU is 3.2 times the limit, with no large part.

## The 300 machines

Commit 01966a18. 300 servers with one core and 40 load machines with 6; 40 M meters, 2.7 M writes/s and 400,000 reads/s; `RECOVERY_SECONDS=45`. It took 205 core-hours. The phases ran in this order, 15 to 20 s apart.
A fifth of the servers were sampled. They lost 7 to 16% to steal time in the median, and up to 65%; a commit took 1.2 to 2.4 ms. The load machines lost 0.8 cores in the median, and up to 3.2. **No answer was wrong.**

| Phase and options | Result | Goal |
|---|---|---|
| `--share-by-partition --warmup 120 --duration 210`, on new nodes and through all faults | No error | |
| Seconds 120 to 180 | Write p50 16 ms. p99 of all: writes **86 ms**, reads **68 ms**. The median's write p99 was **28 to 37 ms** in each second. | 25 |
| The same | A node took 0.11 cores, so 81,000 writes per CPU-second. The sampled nodes got 99.99% of their copies. | |
| The keys of three paused nodes; of a killed one | Write p99 **42, 85 and 46 ms; 96 ms** | 25 |
| The killed node votes; a lost disk | After **17 s; 42 s** | 10; 30 |
| A rack restarts | Half vote after 20 s, and the last after 53 s. The median's p99 was at most 90 ms, and the worst machine's **545 ms**. | 250 ms |
| 20 clients with all keys: `--clients 1 --warmup 20 --duration 25` | p99 of all **311 ms**, reads 243. One machine had **908 errors** in its first second. | 100 |
| 200 clients: `--clients 5`, as long | p99 of all **408 ms**, reads 295; no error | 150 |
| 1,000 clients, idle for about 10 s before: `--clients 25 --duration 40` | **9,287 errors** on 6 machines, through second 36. The median's p99 was **1.1 s**. | 0 |
| The same with `--hot-percent 0`, for 30 s | **2,476 errors** on 3 machines, and the same p99. So hot keys do not cause that tail. | |
| 40 RESP clients with batches at any node: `--protocol resp_batch --clients 1 --warmup 20 --duration 20` | **1.5 M writes/s, 11.1 M errors, and a p99 of 24 s** | 100 |
| 3 times the load for 150 s with one machine down, sharded | No error, and a p99 of 330 ms on the median machine. One load machine missed the start time, so the rate was 7.9 M, not 8.1 M. | |
| A power cut of all servers | All 40 M meters read back. No request failed from 29 s after the start. Half voted after **21 s**, and the last after **40 s**. | 15 s |

With 200 clients a median server had 18% idle time, with 11% of steal time and half of its core in the tunnel and the kernel. The earlier run on calmer hosts had a p99 of 238 ms. No old build ran beside this one.

### Why did RESP fail?

In its first 10 s the median server had 2% idle time, and the compiler took 19% of its core, because no request had used the gateway before. 0.2.0 had no error and a p99 of 483 ms, but from 20 clients and after 120 s.

Question, written before the run: is this a regression of the steady state, or a cold start without spare CPU? The same 300 servers and 20 load machines, with 0.2.0's command, tell which remedy the known issue must give.

**It is no cold start.** On new nodes, 20 clients with `--warmup 120 --duration 40` had **135 M errors in the warm-up and 16 M after it**, at 1.6 M writes/s and a p99 of 25 s. No answer was wrong.
Some of these hosts were of an older generation. That run took 66 core-hours, and the finding is [an open bug](../bugs/overload/resp-batches-on-300-nodes.md).
