# Where the time goes, on separate machines

Status: current for the commits that it names. [The runs after 0.4.0](fleets-after-0.4.0.md) are the latest.

## Questions, written before the runs

One machine cannot answer these: it has 32 cores, 125 GB, one disk and no real packets.

1. Does one replica set of the national fleet hold its share, and twice that, with one node on each machine? Three 8-core machines at 830,000 writes/s, and three 4-core machines at 415,000.
2. Do relays or paced forwarding win on 300 one-core machines, with 200 and 1,000 clients ([the procedure](../decisions/relays.md#the-comparison-with-paced-forwarding))?
3. If the first holds: where does the time of the whole national fleet go, in the steady state and in each recovery, and why are the last machines last? 60 machines with 4 cores.

## Method

AMD EPYC VMs on shared hosts, TLS, defaults, logs on real disks that write 0.8 to 1.9 GB/s with `O_DSYNC`, a user-space network tunnel with a round trip of 2 ms, values of 200 bytes, calls of up to 256. Each figure is one run.
`lumen-experiments/scripts/record_machine` sampled each machine's kernel counters and threads, and `report_machines` gives the percentiles over machines. Shares of a node's CPU are from async-profiler on three nodes.
The national fleet has 60 servers with 4 cores and 40 load machines with 6, each of which ran:

    lumen bench --meters 500000000 --share-count 40 --share-index I --share-by-partition --write-rate 207500 --start-at T --warmup 120 --duration 300 --timeline --json

## The national fleet at 6d7011b8

**It missed its target.** It took the whole rate, 8.3 M writes/s and 500 M meters, with no wrong answer. But the median load machine's p99 was 137 ms (goal 25), four fell seconds behind before any fault,
and 96,732 requests failed in the first 200 s. A server lost 0.24 cores to steal time in the median, 1.4 at the 90th percentile and 2.4 at most.

| Phase | The limit, and how it is counted | Half of the machines; 90%; the last | A median machine's 4 cores until then | Why the last were last |
|---|---|---|---|---|
| Fill: 24 M keys on a node | 58 s, by the offered rate | 66; 132; 234 s | Node 1.09 (loop 0.63), tunnel 0.6, steal 0.39, disk wait 0.06, idle 1.6 | A slower machine: the last lost 2.4 cores to steal time, missed copies, and waited for repair |
| Steady: one write | About 5 ms: a round trip, a commit of 1 ms, and the batching | The load machines' p99: 137; 518; 12,124 ms. The best had 30 ms. | Node 0.89 (loop 0.73, workers 0.04, log 0.05), tunnel 0.7, steal 0.24, disk wait 0.06, idle 1.8 | Waiting for one thread: a loop that lost CPU to steal time, or also coordinated |
| Steady: CPU | 0.15 cores a node: a minimal C program's 880,000 writes per CPU-second | 0.89; 1.07; 1.17 cores, so 166,000 writes per CPU-second (goal 500,000) | Storing 17%, coordinating 0 to 30%, the log 7%, the rest sockets, TLS, reads and repair | More work: forwarded writes and repair |
| A rack restarts: replay | 7 s: 11.7 GB at 1.6 GB/s | 15; 25; 36 s | Not sampled apart | Slower machines |
| The same, until the vote | 12 s: that, and 1.5 GB of missed writes at 300 MB/s | 104 s; three of 20 not within 180 s | Restarted: loop 0.47, idle 2.0. Sources: loop 0.79, idle 1.4, sending 7 MB/s of repair | Waiting: the sources' pacing, on their saturated loops |
| One node restarts | The same | 46 s (goal 30) | | |

A disk was erased 80 s after the rack's restart, while a co-replica did not vote yet. So that replica set was rightly unavailable, and the rebuild was not timed. The surge was left out, because the usual load already saturated loops.

**What follows.** Machines mostly waited, for one thread, while two cores were idle:

1. The workers did not start. A saturated loop on a busy host gets only 0.45 to 0.8 CPUs, and the threshold was 0.85.
2. Clients [forwarded for 10 minutes](../decisions/uplink-limit.md) after a false sign of a slow link.
3. One slow home misses copies, and repair then scans on all three loops, which makes them slower still.
4. Catch-up yields to a foreground that never has room.

## One replica set at 6d7011b8

| Three servers | Writes/s; meters | Cores of a node; writes per CPU-second | Write p99 in most seconds | A killed node votes after |
|---|---|---|---|---|
| 4 cores, steal 0.05 | 415,000; 25 M | 0.41; 335,000 | 15 to 25 ms, and 21 to 41 ms in a pause | 28 s, of which replay 9; no error |
| The same | 830,000 | | 40 to 340 ms; no error | |
| 8 cores, steal 0.5 on two | 830,000; 35 M | 0.67, 1.44 and 1.44; 233,000 | 40 to 200 ms, and 300 to 400 ms while the table filled | 128 s, of which replay 8. The others fell 5 s behind, with 5 cores idle, and refused 2.6 M writes. |
| The same, during that catch-up | 1,660,000 offered | | They took 1.43 M writes/s | |

With all three healthy, listing changes for repair took 18% of the 8-core nodes' CPU. The 4-core set held its share, so the whole fleet ran on that size.

## The brief's fleet at 6d7011b8

[The comparison of routes](../decisions/relays.md#the-run-on-300-machines) has the latencies. With 200 clients, a median server's one core went to the node (0.24), the tunnel (0.40), steal time (0.07) and idling (0.26), and its
event loop waited 0.29 s of each second for that core. It handled 11,000 segments in and 16,000 out for 27,000 replica writes, and sending took 35% of the node's CPU. So the machines were busy, with packets.
With sharded clients the node took 0.11, at 77,000 writes per CPU-second, and 0.69 was idle.

## Questions for the second runs

1. Does the new choice of links and relays remove the errors of 1,000 new clients on 300 machines, and does a node that waits for its CPU gain by granting a longer interval?
2. Do the parallel phases, the uplink's backoff and the new pacing of repair let the national fleet hold its p99, and a restarted rack vote within 30 s? A fifth of it first, and then the whole.

## A fifth of the national fleet at ad22b4f1

12 servers and 8 load machines, 100 M meters, 1.66 M writes/s, for 380 s. A node was paused at second 200, a rack restarted at 215, and a disk erased at 305. **No request failed.** The hosts were calmer than in the first run,
with a median steal time of 0.17 cores, so the gain is not the code's alone.

| | 6d7011b8, the whole fleet | ad22b4f1, a fifth | Goal |
|---|--:|--:|--:|
| Cores of a median node; writes per CPU-second | 0.89; 166,000 | 0.36; 345,000 | 500,000 |
| Steady write p99 of the median load machine; of the worst | 137; 12,124 ms | 22; 176 ms | 25 |
| A restarted rack votes: half; the last | 104; over 180 s | 27; 45 s | 30 |
| Write p99 of the median load machine meanwhile | 573 ms | 101 to 152 ms | 250 |
| A lost disk votes | | 78 s | 120 |

One load machine fell 6 s behind while the rack was down, but it had then lost 2.2 of its 6 cores to steal time. At twice the rate, the load machines fell 2 to 12 s behind while the nodes' loops were half idle.
Each then sends 300 MB/s through the tunnel, so a surge needs twice as many of them.

A first attempt at this run was lost, with the first phase of the 300 machines beside it: the given start time had passed when the generators were ready.

## The national fleet at 2d60cc09

The same size as the first run, for 395 s, with the faults of the fifth. Some hosts were of an older generation, without AVX-512. The servers' steal time was 0.06 cores in the median, 0.48 at the 90th percentile and 1.2 at most, so
the hosts were calmer than in the first run.

**It took 8.3 M writes/s and 1.2 M reads/s for 500 M meters, with no failed request and no wrong answer**, from empty tables and through a pause, a rack's restart and a lost disk. It misses the goals for CPU, for the tail, and for the restart.

| Phase | The limit, counted as above | Half of the machines; 90%; the last | A median machine's 4 cores until then | Why the last were last |
|---|---|---|---|---|
| Fill: 24 M keys on a node | 58 s | 60; 62; 124 s. The load machines' p99 was 37; 104; 1,030 ms, and 584 ms in the first second. | Node 1.24 (loop 0.57), tunnel 0.75, steal 0.09, disk wait 0.05, idle 1.8 | A slower machine: 1.9 cores of steal time |
| Steady: one write | About 5 ms | The load machines' p99: **24**; 42; 119 ms (goal 25). Their p50 over the run: 13; 16; 61 ms. | Node 0.51 (loop 0.44, log 0.04), tunnel 0.75, steal 0.06, disk wait 0.06, idle 2.5 | Slower machines: the three slowest load machines lost 0.4 to 1.6 cores to steal time |
| Steady: CPU | 0.15 cores | 0.51; 0.66; 0.88 cores, so **257,000** writes per CPU-second (goal 500,000) | Storing 16%, repair 16%, encrypting and sending 12%, decrypting 9%, the log 7% | More work: repair for a slow co-replica, and workers |
| A rack restarts: replay | 7 s | 14; 17; 21 s | Not sampled apart | Slower machines |
| The same, until the vote | 12 s | **35**; 43; 85 s (goal 30). The load machines' p99 meanwhile: 29; 78; 733 ms (goal 250). | Restarted: node 1.4 (loop 0.69), idle 1.1. Sources: loop 0.53, idle 2.2, sending 39 MB/s each. | The last lost 1.2 cores to steal time |
| A lost disk votes | 20 s: 6 GB at 300 MB/s | 95 s (goal 120), of which 10 s are the warm-up | | |

A latency is the median of each second's p99. Over the whole run after the warm-up, faults included, the load machines' p99 was 48; 252; 2,261 ms. The paused node's keys were not timed apart. The surge and the power cut were not run.

**What stands in the way of twice the limit.**

- CPU is 3.4 times the limit, and no single part is large. Repair is the largest avoidable one, at 16% in the profiles at second 182, with every node voting. Most of it is `ChangeScan.computeFingerprints`, which probably serves
  [the keyed round](../decisions/repair-under-load.md). The limit is that of a machine whose sockets are cheap and whose cores are faster: Lumen's own standard run gets about 600,000 there.
- The tail is the machines' steal time. A client waits for two of three homes, so one slow server is hidden, but a slow load machine is not.
- A catch-up runs on the restarted node's event loop, beside the live writes. That loop ran or waited for a CPU for 86% of the time.
