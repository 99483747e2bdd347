# The goals of recovery, dashboards and the mirror at release 0.4.0

Status: current.

Figures marked * are from 354c5e33, or for the feed and the mirror from a build with the same feed. They ran on CPUs of their own in a **busy** 32-vCPU Intel Xeon VM, with up to 2.8% steal time, three TLS nodes and defaults.
No request failed. Logs were in tmpfs, except for the counts. The others are from the linked entries, on EPYC VMs, and were not repeated. A planned set of runs on an idle machine gave no output, because `measure_mirror` left a process holding its pipe.

## Dashboards and the mirror

    LOAD_SECONDS=112 measure_dashboards idle:12 feed:18 feed:25 idle:12          # 6 CPUs
    LOAD_SECONDS=150 measure_dashboards silence:100000 idle:10 count:1 count:50 event verify:1 \
        silence:3240000 idle:20 count:1                                          # 5 CPUs; each count and event three times
    METERS=10000000 SAMPLES=13 ROUND_TRIP_MS=80 measure_mirror                   # 9 CPUs

The first two have 10 M meters of 200 bytes, and 300,000 writes/s. The mirror's source takes 500,000.

| Goal | Reached* | |
|---|---|---|
| A count with 1% silent in 1 s | 1.40, 0.85, 0.78 s on one cluster | The first count misses; write p99 was 607 ms in that second |
| With 25% in 3 s | 1.86, 1.76, 1.72 s | Met |
| 50 viewers cost at most twice one | 2.6, 3.0, 4.9 CPU-seconds of the nodes, against 5.0, 2.8, 2.6. Those include the writes. | Met |
| An event within 10 s | 2.9, 3.6, 3.5 s | Met |
| The feed costs at most half of the writes | 1.25, 1.19, 1.41 cores, against 0.77, 0.71, 0.80 after it: **62, 68 and 76% more** | **Missed** |
| Write p99 rises by at most a quarter | 14.0, 13.6, 15.8 ms against 13.1, 12.6, 13.2 | Met, except in the first round: 32, 27 and 143 ms |
| With few changes, the feed's cost follows them | Only [without writes](../decisions/change-feed.md#measurements) | Not measured at a low rate |
| A mirror keeps up with a lag under 10 s, also at 80 ms | Two runs: 5.5 to 6.6 and 5.6 to 7.5 s, from about 40 s after its start. It catches up at 790,000 records/s. | Met; not repeated without the delay |

The idle step *before* the feed took 0.89, 0.98 and 1.14 cores, probably with the end of the fill and of compilation. Against it the feed would cost 21 to 40%; the later step is the fairer baseline.
In the mirror's runs, the source's write p99 was 111 and 190 ms, with the fill, and with both sites on 9 CPUs. [The feed's entry](../decisions/change-feed.md#ten-million-meters) has the causes and changes.

| Required test | Where |
|---|---|
| Seeds check F1 to F4 | `FeedTraffic`, in every third seed |
| Each trap has a test that fails without its rule | Five mutations in `FeedMutationTest`. With a cursor that names nodes, `cursorSurvivesARestartOfAllNodesAndANewDisk` failed; with copied entries skipped, `listsCopiedRecordsOnlyIfTheyMayHaveChanged` did. Those two were edits of the source. |
| A killed mirror between faulty clusters | `MirrorIT` |
| A tester, and the page in a browser | [Testers of c550499a](testers-of-the-parallel-node.md), before the last changes of the feed; `SilentCountIT` |
| The guides; the audit log | `DashboardIT` and `MirrorIT`; `AuditIT.logsTheChangeFeed` |

## Recovery

    measure_recovery --stored 4000000 --live-keys 4000000 --value-size 200 --rate 600000 --node-cpus 1 --writer-cpus 3 restart
    measure_recovery --stored 10000000 catch-up rebuild join                     # 7 CPUs

| Case* | Seconds | Until it listens | p99 in ms: before; median second; worst | `verify` afterwards, s |
|---|---|---|---|---|
| Restart, three runs | 25.7, 26.6, 22.6 | 14.8, 13.2, 13.1 | 10, 9, 9; 15, 14, 12; 145, 200, 156 | 14.8, 13.9, 15.0 |
| Catch-up, one run | 1.0 | 4.6 | 13; 18; 58 | 4.1 |
| Lost disk, one run | 13.3 | 2.4 | 13; 16; 43 | 3.7 |
| Join, one run | 8.7 | 2.3 | 13; 15; 33 | 4.1 |

That restart took [16 s on an idle EPYC VM](../decisions/repair-under-load.md#runs-on-processes) at 84f140ec. The two builds were not run side by side, so the difference is not shown to be the machine's.

| Goal | Reached | What stands in the way |
|---|---|---|
| Repair and catch-up with 20 M stored take 1.5 and 3 times as long as with 1 M; at most twice the missed bytes | [0.6 and 1.5](../decisions/watermarks.md#measurements), in single runs. Catch-up sent 1.4 times the missed bytes at 10 M*. | Repair sent up to 2.8 times the missed keys' bytes, or 1.9 times with the live keys that it also missed. |
| A node with 30 M records votes in 30 s | [35 s in the median](where-the-time-goes.md#the-national-fleet-at-2d60cc09) for a rack with 24 M each, 85 s for the last; 28 s for one node with 25 M. **Missed.** | The receiver's one event loop, in a cold JVM. In a profile of a catch-up's first 5 s, the compilers had 58% of the samples and the loop 32%, under a third of that for repair's steps. |
| Replay 4.5 times as fast | [3.6](../decisions/table-growth-and-replay.md#replay). **Missed.** | CPU: 16 CPU-seconds for 16 M records keep 3.1 of 4 CPUs busy, and no part is large. [Reading ahead](../decisions/table-growth-and-replay.md#reading-ahead) gained 4 to 7%. |
| A lost disk of 80 M in 40 s, which is 3.9 times as fast; a join in 20 s; p99 at most twice | 8.1 times as fast at 10 M, in one pair of runs. The old join was not run, nor 80 M. The median second meets the p99; **the worst has 2.5 to 3.2 times***. | The receiver's inserts. The worst seconds were not traced. |
| A rack restarts under load in twice the idle time, with a p99 of at most 3 times, and no error | No error. The median second has 1.5 times, **the worst 14 to 23 times***. The idle time was not measured. | Probably the client's compiler, when it first reconnects: two restarts with one client had worst seconds of 268 and then 14 ms. C2 had 29% of that client's samples in another run, and the allocator was not among the large parts. A pooled one was not tried. |
| p99 under 50 ms while the table grows | [9 to 25 ms](../decisions/table-growth-and-replay.md#growth), in the store alone | A small margin at 700,000 inserts/s |
| The keyed round as promised | [Watermarks](../decisions/watermarks.md) limit it to changed records. | It costs [an eighth more CPU](../decisions/repair-under-load.md#the-keyed-round). |
| `import`, `verify` and a count 4.3, 3.4 and 7.7 times as fast | [4.2, **2.3** and **2.5**](../decisions/whole-table-speed.md) at 30 M | The command's start, a cache miss for each record, and pages of 8,192 records |
| Linear time and memory at ten times the usual size | Replay to 80 M records on one node, and 500 M meters on 60 | Convergence was not timed at the largest size. |
| No known issue of restarts in a copy, full homes or `SLOW` | [The copy](../bugs/ring/fifth-run-aborts-advancing-copy.md) is fixed. **The others remain.** | See below. |

**`verify` on busy nodes*.** It took 17.9 s for 10 M records of 200 bytes at 300,000 writes/s, with a write p99 of 48 ms, against 17 to 30 without it. With 4 M records on one CPU at 600,000 writes/s it took 15 s,
and with 10 M small ones at 50,000 writes/s 4 s. Each ended as equal. Its steps get only what live traffic leaves, and writes in flight make pages differ; the two causes were not measured apart.

**Full homes and `SLOW`** were examined again by reading only. If capacity belonged to the replica set, one full home would block new keys, which narrows a promise. If `SLOW` meant replication lag, a slow node would be named after minutes
instead of 45 s. The smaller fixes are refuted in the entries of [the deleted value](../bugs/erasure/full-node-keeps-deleted-value.md), [the failed reads](../bugs/replication/full-home-fails-export.md) and
[the hidden slow home](../bugs/failure-detection/slow-client-hides-slow-home.md).
