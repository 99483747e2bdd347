# Flow control on real processes

Status: current for the commits that it names.

`lumen-experiments/faults/flow-control.sh` ran 3 nodes with TLS and default settings, 1 M meters and
200-byte values, on a 32-core VM that other jobs shared. Each row is one run, with a new `bench` JVM and no
ramp-up. The peak was measured just before it. With one core for each node, the peak ranged from 1.0 to
2.2 M writes/s with the machine's other load, so percentages are rough. No run had a wrong answer.

## Before and after, with one core for each node

"Before" is the first commit with credits. The load average is in parentheses.

| Case | Before | After |
|---|---|---|
| Bursts of 2 s at 30% load, 2 clients | 0 of 19.7 M writes failed (29) | 0 of 10.2 M (6) |
| The same, 8 clients | 0 of 13.6 M (40) | 0 of 13.0 M (27) |
| The same, 200 clients | 1.28 M requests failed (94) | 0 of 10.2 M (75) |
| 3 producers under backpressure | 0 errors; 12%, 83%, then 108 to 151% of the peak (82) | 0 errors in 3 runs; 30 to 64% in the first second, then 79 to 136% (8 to 57) |
| Open loop at twice the peak, 8 clients | 2%, then 43 to 103% (72) | 28%, then 81 to 97%; shares 0.98 to 1.02 (53) |
| The same, 200 clients | Not run | 0 to 60%; shares 0.44 to 2.3 (80) |
| Pause of all nodes for 2 s, 200 clients | 337,000 resent, 112,000 failed (66) | 458,000 and 104,000 (77); 205,000 and 41,000 (10) |

In the last run, 205,000 is 19% of the requests that were due during the pause, and 1.7% of the run's.
Writes due 3 s after the pause had a p99 of 98 ms, and later ones the usual 30 to 40 ms.

After the changes, a node's resident set peaked at 640 MiB. The load JVM's peaked at 2.7 GiB with 8 clients and 16 GiB with
200, of which each may hold 32 MiB of requests.

## All nodes on one core

One machine can offer 10 times this capacity (0.3 to 0.5 M writes/s). Before the changes, 8 clients had no
timeout and shares of 0.96 to 1.03:

| Load | First second | Later seconds |
|---|---|---|
| Twice the peak, never blocking | 48% | 90 to 135% |
| 10 times, never blocking | 73% | 69 to 129% |
| 10 times, default options | 3% | 69 to 107% |

With 200 clients, bursts had 0.7 and 1.2 M timeouts. That led to four changes. Each has a test in
`ClientStormTest`; all four tests fail on the commit before them.

| Cause | Change | Its own effect |
|---|---|---|
| Third copies need no credit, so they overflow a node's waiting list, which then refuses all writes. | A node does not read a client whose write waits. | Dropped copies per write in bursts: 1.2 and 1.5 before, 0.04 after. |
| The margin before a deadline followed the mean latency, which rose 3% per frame. | It is at least a quarter of the timeout. | In the simulator, `OVERLOADED` replaces `TIMEOUT`. |
| After a stall, a client forwarded its backlog to the first home that answered. | The fallback delay starts at that answer. | In the simulator, 0 instead of 2,608 of 19,000 writes are resent. |
| A ring refresh was abandoned after 1.5 s, handshake included. Nodes were still busy with handshakes 12 s into a run. | That timeout doubles, up to 6 s. | In the simulator, the reconnections end. |

**200 clients still collapse on the shared core:** goodput at twice the peak fell to about 0 in every run
after the changes, and the first burst failed in part. The peak itself dropped to 0.04 to 0.25 M writes/s
in most of those runs. JIT compilation took up to 60% of a pinned node's CPU, and one run's commits took
465 ms, so the cause could not be separated from the machine's load.

## Open

- After a pause of all nodes, 41,000 requests ended as `TIMEOUT` on a quiet machine. Only the first second
  of the pause had a p99 of 5 s. The simulator does not reproduce it, and the cause is unknown.
- The first second stays below 90% of the peak. Each run has a cold JVM that opens its connections then.
- Under saturation the third replica received 57 to 100% of the writes, and 63 to 100% before.
- `CreditPool` counts the senders of the last 250 ms, and may undercount when serving all of them takes
  longer. One run with a period of 5 s was no better, but it was the run with the slow commits.

## Wrong guesses

- One core for each node was expected to make the capacity small. Twice that capacity takes 5 to 7 cores to generate.
- Part of the first collapse was `bench` itself: adding up 200 clients' histograms took a whole core.

## Latency while a slow home is evicted

The goal is a write p99 within 1.25 times the healthy figure for the slow home's keys. **It is missed.** At d3b3134, p99 was
up to 3 times as high in the minute of the eviction. A quorum then needs both healthy old homes, and they are also the
sources of the copy. The p99 of each second showed two causes.

- **The copy.** Its steps grew to 1 MiB for as long as each took under 40 ms. It lasted 3 s, with a p99 of 24 to 44 ms
  instead of 10. It is now limited to 8 MB/s, or four times the minimum rate. It then lasted 16 s, of which the first four
  after the change had 19 to 55 ms, and the rest 7 to 13. The limit also slows a join, a repair and a requested scrub
  beside live traffic.
- **The two ring changes.** Each stalls the moving set, the first for over 100 ms. A client opened a TLS connection to the
  node that announced the ring, and then waited for one to the new home. It now does neither (`RingChangeLatencyTest`).
  A stall remains. It was not traced; code that runs for the first time on one core is a guess.

Six processes with one CPU each, on a shared 32-core VM with a load average of 31 to 38 and a raised CPU weight. The three
builds ran at the same time, three times. The builds also differ by other commits. No run had an error or a wrong answer.

    lumen-experiments/faults/slow-eviction.sh /dev/shm/eviction

| Write latency, ms | Healthy p99 | Slow disk, p99 | Minute of the eviction, p99 | Its maximum |
|---|---|---|---|---|
| 5b291d2 | 11.8, 12.9, 12.6 | 10.4, 23.4, 12.3 | 21, 635, 20 | 154, 999, 139 |
| With the limit | 11.2, 9.3, 12.6 | 10.3, 11.0, 13.2 | 17, 19, 17 | 159, 164, 113 |
| Also without handshakes (shipped) | 10.9, 10.2, 12.1 | 9.5, 10.9, 12.3 | 38, 25, 17 | 199, 196, 226 |

So the second change was **worse** here, although it halved the longest stall on separate machines, below. Its gain is
not established. Three earlier rounds without the CPU weight were discarded: at load averages of 47 to 207, even the
healthy p99 was 82 ms to 18 s, and two runs had errors.

**12 one-core AMD EPYC machines** with TLS took 108,000 writes/s for 1.6 M keys from 8 Java clients on two further machines,
with `--batch-size 100 --never-block --watch-node`. There were two runs, with no error or wrong answer. The first had
only the limit, and an eviction delay of 60 s. The second had both changes and default settings. Its healthy minute began
60 s after the clients' start, on warm nodes, and its last two faults hit another node after the eviction.

| Run | Fault | `SLOW` after | Copied after | Healthy p99, ms | Slow | Minute of the eviction | Longest write in the ring changes |
|---|---|---|---|---|---|---|---|
| 1 | Disk at 4 MiB/s | 29 s | 97 s | 33.0 | 40.7 (1.23x) | 62 (1.9x) | 297 |
| 2 | Disk at 1 MiB/s and 10 operations/s | 29 s | 336 s | 22.3 | **33.0 (1.5x)** | 46 (2.1x) | 153 |
| 2 | Link at 35 Mbit/s, for 42 s | 31 s | | 22.3 | **40.4 (1.8x)** | | |
| 2 | 2% of a core, for 60 s | 33 s | | 22.3 | **38.7 (1.7x)** | | |

The evicted node did not rejoin in the 3 minutes that its peers' logs cover. With no fault, p99 returned to 21.4 ms.

The steady ratio had been 1.1 in the earlier run, and is 0.9 to 1.1 on one machine. Here p50 rose by only 1 to 3 ms, and
p99 rose within seconds of the fault, before any repair. The probable cause is the machines' jitter: a write that had
waited for the second of three homes now waits for the slower of two. A control with a dead node was not run.

## The cost of flow control at saturation

`build_variant DIRECTORY no-flow-control` removes credit, the dropping of copies and the limit on a commit. Three nodes with
TLS and the client shared one 4-core AMD EPYC VM, with the log on tmpfs: `bench --write-rate 0 --warmup 45 --duration 60`,
with calls of 256 records. The third replica received every write, and no request failed.

| Thousands of writes/s | With flow control | Without | Difference of the means |
|---|---|---|---|
| Alternating, 1 M meters | 1,654, 1,233, 1,447 | 1,443, 1,557, 1,377 | -1.0% |
| Both clusters at the same time, 400,000 meters each | 696, 764, 622, 694 | 658, 783, 602, 789 | -1.9% |

Both means are within the goal of 3%, but the noise is larger: simultaneous pairs differ by -12 to +6%.

## Repair and restarts, repeated

`lumen-experiments/overload/run.sh`, on three processes. The first row ran on that VM. The others ran once, with the changes up to 29c6ae3, on
the 32-core VM with load averages of up to 230.

| Scenario | Result |
|---|---|
| `idle-repair 400000` | 430,000, 412,000 and 351,000 records/s (goal 200,000) |
| `repair-cost 200000 --never-block`, against `repair-cost 8` | 1,303,000 against 1,396,000 writes: 6.7% less (goal 10%) |
| `rolling-restart 11`, with 50 clients | No failure in 3.5 M writes |
| `silent-keys 600` | No failure in 16.2 M writes |

## 12 machines at f45c653

Each node was pinned to one core of an 8-core machine. One run each.

| Fault | Result |
|---|---|
| Every disk at 5 MiB/s for 70 s, then 1.6 MiB/s for 70 s; 8 clients with `--never-block` | 85,989 and 26,060 writes/s. 1,484 `TIMEOUT`s beside 15.1 M writes. A separate reader of its own 1,000 keys had no error. No request that was due after the cap was lifted failed. |
| One disk at 4 MiB/s (about 17,600 writes/s), and a second home killed after 40 s | 9,166, 16,321, 16,405, 14,910 and 17,944 writes/s in the first five seconds. It was 80% only after 3 s before. No `TIMEOUT`. |

In the second run each set had its own client process, so it does not show isolation within one client. The earlier run above and
`SlowHomeTest` do. One other set kept a p99 of 5 to 9 ms. The two on another load machine had 20 to 77 ms from 20 s before the
kill until 4 s after it, which was not traced.

## A slow home beside controls, at f45c653

15 two-core machines, 27,000 writes/s for each of five replica sets, each from its own direct client. Three nodes of one rack became
slow together. The windows are 26 s before the faults, and 33 s from 17 s after them. One run, with 0 errors.

| Home | Write p99 before; after, ms | Ratio |
|---|---|---|
| Disk at 1 MiB/s | 13.1; 12.1 | 0.93 |
| 2% of a core | 10.9; 13.0 | 1.19 |
| Link at 35 Mbit/s | 10.9; 30.8 | **2.8** |
| Two healthy sets | 14.1; 10.2, and 6.1; 6.6 | 0.73 and 1.08 |

So the miss is real for a slow link, whose p50 also rose from 4.6 to 7.1 ms. Untested guess: the client takes that home for cut off,
and forwards.
