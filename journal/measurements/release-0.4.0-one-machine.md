# Release 0.4.0 on one machine

Status: current. [Benchmarks](../../docs/internals/benchmarks.md) has the main figures.

## Method

The tarballs of c78fc5fa ("new") and 358eb0c ("old") ran alternately, the old one first, each with its own `bench`. Two later fixes, of the closing of cut-offs and of an empty interval in catch-up, are not in these runs.
Two sittings each had a new 32-vCPU AMD EPYC (Zen 3) VM that ran nothing else, on a shared host. Three TLS nodes with defaults, 200-byte values, calls of up to 256, 60 s after 120 s, and logs on an ext4 volume in memory, unless noted.
No answer was wrong, and errors are listed. A cell has one figure for each run, in order. Steal is in CPU-seconds of the whole VM during the measured interval.

Before each sitting, 100 GiB of tmpfs were filled and freed. In a rehearsal without that, the first runs took about twice the host's CPU, and two timed out; the first access to each page of a new VM is the probable cause.

## The standard run

    with_ram_disk measure_one_machine --lumen BUILD/bin/lumen standard:1000000

Every run reached 1 M writes/s. A direct 4 KiB write with `fdatasync` took 0.27 to 0.40 ms.

| Figure | Old | New | Ratio of the medians (goal) |
|---|---|---|---|
| Thousands of writes per server CPU-second | 564, 533, 500 | 543, 588, 570 | **1.07** (1.5); the pairs have 0.96, 1.10, 1.14 |
| Write p50, ms | 12.9, 13.0, 13.1 | 9.2, 8.7, 8.8 | **0.68** (0.55) |
| Client cores | 2.54, 2.75, 2.95 | 2.21, 2.07, 2.18 | **0.79** (0.6) |
| Write p99; read p99, ms | 19, 19, 20; 22, 21, 22 | 18, 16, 16; 24, 22, 21 | |
| The paused node's write p99; read p99, ms (goal 25) | 21.9, 21.0, 21.8; 23.9, 23.2, 24.2 | 17.9, 16.6, 16.5; 22.5, 20.9, 21.1 | |
| Resident bytes of a node for each meter | 303, 304, 303 | 309, 306, 306 | **1.01** (1) |
| Commit, ms | 1.15, 1.36, 1.37 | 1.66, 1.25, 1.35 | |
| Steal | 0.1, 0.1, 0.2 | 3.0, 0.1, 0.1 | |

The ranges of the first row overlap, so the gain in server CPU is not resolved.

### With the keyed repair round

**A longer standard run would not contain that round.** With logging added, at 50,000 writes/s to 1 M meters, every audit pull from second 250 to 391 was cancelled while the pauses rotated.
That fits `BackgroundRepair.isSourceBehind`, which skips a recently paused source for up to 300 s. Without pauses, the round ran from second 266 to 415. So the nodes of the second new run continued with one whole period:

    standard:1000000:--fault=none:--warmup=25:--duration=240

That one run reached **598,000** writes per CPU-second, with 1.61, 1.62, 1.75 and 1.71 cores in its four minutes, a write p50 of 8.2 ms, a p99 of 14.6 ms, and every write on the third replica.
The round's start and end were not logged in it, and it lacks the pauses' cost, so it does not give the round's own share. The old build's keyed round, which starts at 300 s, is in none of its runs. Time did not allow three runs.

### c494c50, and the real disk

These two ran **at the same time**, on 16 CPUs each, after each new standard run. c494c50's `bench` has no hot writers. The disk runs are the same command without `with_ram_disk`: three logs on one virtual disk with 0.49 to 0.57 ms for each `fdatasync`.

| Run | Thousands of writes/s | Thousands per server CPU-second | Write p50; p99, ms | Paused node's write; read p99, ms | Commit, ms | Client cores | Errors, M: measured; warm-up | Steal |
|---|---|---|---|---|---|---|---|---|
| c494c50, 1 M offered | 429, 585, 723 | 149, 202, 249 | 5,014, 2,851, 1,393; over 5,000 | Over 5,000 | | 4.1, 2.4, 2.1 | 39, 28, 19; 65, 57, 52 | 68, 0.2, 0.2 |
| New, disk, 1 M offered | **730** | 271 | 9,568; 20,580 | 19,400; 20,840 | 18.3 | 2.1 | **18**; 0 | 68 |
| New, disk, 500,000 offered | 500, 500 | 326, 355 | 8.8, 8.3; 21.6, 20.0 | 18.6, 16.9; 21.6, 19.6 | 1.95, 1.74 | 1.4, 1.2 | 0 | 0.2, 0.2 |

c494c50 cannot carry the standard load, so the release's 2.8 times its writes per CPU-second compares with an overloaded cluster.
The disk run at 1 M was not repeated. A rehearsal at 03295281 with 0.6 s of steal had failed too, at 901,000 writes/s with commits of 12 ms, so the disk is the probable limit. No run in memory had 500,000 writes/s, so the disk's own CPU cost is not separated from the rate's.

## Low load, the gateways and Valkey Cluster

The second sitting. **These five cases ran at the same time**, each on 6 CPUs of its own (the sink on 8), so they shared the cache and the memory bus.
**The host was busy during the second pair and the third old run**: steal was about 10, 410 and 180 in the old runs, and 1.6, 290 and 1.2 in the new ones.
The old medians therefore come from disturbed runs, and the new ones from calm runs. The manual gives the ratio of the first pair, the only calm one.

    taskset -c CPUS with_ram_disk measure_one_machine --lumen LAUNCHER --port PORT CASE:--warmup=120:--duration=60
    with_ram_disk measure_kafka_drain DIRECTORY PORT --backlog 0 --tasks 5 --rate 27000 --meters 400000 --sample-rate 10 --warmup 100 --duration 60
    with_ram_disk peers/fleet/measure-valkey-locally.sh KIT --meters 400000 --write-rate 27000 --linger-millis 7 --in-flight 32

| Case | Build | Thousands of writes per server CPU-second | Write p50, ms | Write p99, ms | Client cores | Ratio of each pair; of the medians (goal) |
|---|---|---|---|---|---|---|
| `steady:27000` | Old | 40.4, 38.3, 37.8 | 1.6, 3.6, 2.3 | 4.4, 80, 34 | 0.39, 0.42, 0.44 | |
| | New | 148, 87, 141 | 8.0, 10.3, 8.0 | 13.9, **28.4**, 13.9 (goal 20) | 0.27, 0.37, 0.28 | 3.66, **2.27**, 3.73; 3.68 (2.5) |
| Valkey Cluster 9.1.0 | Beside the old | 45.9, 39.4, 40.1 | 16, 45, 19 | 28, 631, 161 | | |
| | Beside the new | 48.6, 37.6, 46.2 | 17, 39, 17 | 23, 177, 26 | | Lumen has 3.05, 2.32, 3.05; 3.05 (2) |
| `resp:300000` | Old | 190, 165, 164 | 9.8, 16, 13 | 16, 1,942, 138 | 0.79, 0.88, 0.88 | |
| | New | 292, 193, 288 | 17, 22, 17 | 23, 127, 24 | 0.72, 0.90, 0.71 | **1.54**, **1.17**, 1.76; 1.75 (1.6) |
| `http:300000` | Old | 167, 144, 144 | 9.8, 18, 14 | 17, 5,014, 121 | 0.80, 0.98, 0.93 | |
| | New | 259, 163, 246 | 11, 15, 11 | 20, 121, 21 | 0.74, 0.98, 0.77 | **1.55**, **1.13**, 1.70; 1.70 (1.6) |
| The sink, until visible | Old | 51, 36, 39 | 6.2, 18, 7.7 | 13, 119, 63 | 0.62, 0.88, 0.84 | |
| | New | 103, 59, 93 | 12, 17, 12 | 19, 61, 20 | 0.54, 0.89, 0.61 | 2.04, 1.62, 2.41; 2.41 (1.6) |
| `lone-java`, after `steady` | Old | | 0.74, 0.85, 0.97 | | | |
| | New | | 0.78, 1.68, 0.69 | | | **1.05**, **1.98**, 0.71; 0.92 (1) |

- **RESP fails requests at its cold start in every run**: 353,000, 434,000 and 682,000 in the new warm-ups, and 385,000, 887,000 and 393,000 in the old ones. The cause was not traced.
- The second old run also had 95,000 RESP and 544,000 HTTP errors in the measured interval, and 780,000 in HTTP's warm-up. No new run had an error in that interval.
- The gain at low load costs latency: the median write takes 8 ms instead of 1.6. Commits took 0.35 to 1.0 ms in the calm runs, and up to 2.4 ms in the others.
- The old sink runs had the old plugin and nodes, and the new benchmark program.

Valkey had one primary and two replicas in cluster mode, `appendfsync always`, TLS for clients, and `WAITAOF 1 1` after each pipeline. In its favour: replication has no TLS, no AOF rewrite falls in the run, and the load has no hot or reordered writes.
Its client was tuned on four Xeon CPUs, in single runs of 10 s. A linger of 7 ms was chosen as about the longest with a p99 near Lumen's goal of 20 ms.

| Linger, ms; other settings | Server cores | Write p99, ms |
|---|---|---|
| 2, 5, 7 and 8; Jedis's buffer of 8 KiB | 0.83, 0.68, 0.66, 0.58 | 8, 15, 24, 21 |
| 7; a buffer of 128 KiB, with 128, 16 and (under a profiler) 128 pipelines in flight | 0.56, 0.54, 0.62 | 19, 22, 27 |
| The same with three primaries | 0.76 | 33 |

## Saturated

Each ran alone, with 2 M meters. Lumen's nodes had 4 CPUs each, and `bench` 20. Valkey had no TLS, no cluster mode and no sequence check, with `MSET`s of 100 keys and [its tuned settings](peers.md#tuning-valkey). It ran after each new run.

    with_ram_disk measure_cores --warmup 25 --duration 20 --rate 0 LAUNCHER
    with_ram_disk peers/run.sh valkey --warmup 5 --duration 25

| Build | M writes/s | Thousands per server CPU-second | Write p50; p99, ms | Client cores | Third replica's share | Steal |
|---|---|---|---|---|---|---|
| Old | 2.49, 2.31, 1.83 | 819, 761, 592 | 22, 24, 30; 34, 39, 52 | 4.9, 4.8, 4.9 | 1, 1, 0.999 | 0.3, 3.7, 21 |
| New | 4.43, **1.78**, 4.32 | 577, 330, 567 | 13, 30, 13; 22, 71, 23 | 6.9, 4.1, 6.8 | 1, 0.9992, 1 | 2.7, 103, 6.1 |
| Valkey 9.1.0 | 0.48, 0.45, 0.38 | 229, 214, 174 | | 0.6 | No stale record | 4, 4, 5 |

The new runs have **1.92, 0.77 and 1.87** times the old median rate (goal 2.5 in every run), and the first pair 1.78. In that pair a write costs 42% more CPU than in the old build. A node used 2.5 of its 4 CPUs.
Against Valkey, the pairs have **2.52, 1.54** and 3.26 times its writes per CPU-second, and the medians **2.65** (goal 3).

## The demo's start

From `lumen demo` to its line "meters report every", on 32 CPUs with the logs on the disk: 11.5, 11.8 and 12.0 s for the old build, and **12.0 and 12.1 s** for the new one (goal: no worse). The third new run was left out for lack of time.

## Not run, and the cost

[1,000 small nodes](../decisions/small-nodes-cold-start.md) ran once at a215c22d, and not on the release's commit. Neither did the [cut-offs](../decisions/cutoffs.md) or [recovery and dashboards](recovery-and-dashboard-goals.md). Single requests and 64 KiB values were not run.

The second sitting took 17.3 core-hours. By their durations, the first took about 20, and a rehearsal about 7. That rehearsal, at 03295281, had one standard run of 300 s beside other cases:
608,000 writes per CPU-second, and a read p99 of **33 ms** for the paused node's keys, before the change of read hedging. Its other runs were too short to count.
