# The standard run and 1,000 nodes after the redesign

Status: current.

## The standard run

14e5db3c against 358eb0c, alternately, on an otherwise idle 32-core EPYC VM. Three TLS nodes, 20 M meters, calls of 256, rotating pauses, logs on an ext4 volume in memory, commits of 1.2 to 1.5 ms.

    with_ram_disk measure_one_machine standard:1000000

| Build | Thousands of writes per server CPU-second | Write p50, ms | Client cores | Paused node's write p99; read p99, ms |
|---|---|---|---|---|
| Old | 560, 516, 534 | 12.9, 13.0, 12.9 | 2.72, 2.96, 2.81 | 22, 21, 21; 23, 23, 23 |
| New | 603, 584, 585 | 8.6, 8.8, 8.7 | 1.97, 2.01, 2.00 | 17, 17, 20; 24, 24, **38** |
| Ratio of the medians (goal) | 1.10 (1.5) | 0.67 (0.55) | 0.71 (0.6) | |

All three goals are missed, and one new run missed the 25 ms for reads.

## The standard run at 2d60cc09

2d60cc09 against 358eb0c, alternately and the old build first, on a 32-core EPYC VM that ran nothing else, on a shared host. The setup is as above, with 60 s measured after 120 s of warm-up.
Every run reached 1 M writes/s without an error, with at most 0.25 CPU-seconds of steal.

    with_ram_disk measure_one_machine --lumen BUILD/bin/lumen standard:1000000

| Build | Thousands of writes per server CPU-second | Write p50, ms | Client cores | Paused node's write p99; read p99, ms | Commit, ms |
|---|---|---|---|---|---|
| Old | 523, 527, 455 | 13.1, 13.1, 13.8 | 2.89, 2.89, 3.50 | 23, 21, **34**; 24, 23, **37** | 1.27, 1.24, 1.37 |
| New | 594, 433, 480 | 8.6, 10.0, 9.5 | 2.05, 2.51, 2.36 | 18, **30**, 19; **35, 51, 27** | 1.28, 1.72, 1.53 |
| Ratio of the medians (goal) | **0.92** (1.5) | 0.73 (0.55) | 0.82 (0.6) | | |

All three goals are missed. Every new run missed the 25 ms for reads, and one missed it for writes.

- **The runs show neither a gain nor a loss in server CPU.** The ratios of the pairs are 1.13, 0.82 and 1.06. In the last three runs (new, old, new), both builds' servers and clients used more CPU than before.
  That suggests other load on the host, which was not verified.
- **The measured interval excludes the keyed repair round of changing records.** That round first starts 240 s after a node's start, and each new run ended within 207 s, setup included.
  A node that runs longer also pays for that round.

## 1,000 small nodes

One run of the tarball of 14e5db3c on 32 cores, with logs on the disk. `cluster start --nodes 1000 --profile small` took 110 s and 51 GB. Then at once:

    lumen bench --meters 810000 --write-rate 54000 --read-rate 8000 --warmup 10 --duration 60 --fault pause --fault-period 5

It reached 53,989 writes/s, with 6,021 errors in the warm-up and 690 after it, no wrong answer and no `DOWN` verdict. Write p50 was 1.8 s and p99 4.9 s. The nodes used 28 cores, and a commit took 15 ms.
358eb0c had 2.0 M errors and 44% of the rate on another such machine; it was not repeated here. The goal, no error and a p99 under 1 s, is missed.

## 1,000 small nodes at 2d60cc09

The same commands, once, on an otherwise idle 32-core Xeon VM with 4 s of steal time. The start took 117 s and 58 GB. It reached 53,998 writes/s, with **14,703 errors in the warm-up** and 130 after it, no wrong answer and no `DOWN` verdict.
Write p50 was 0.96 s and p99 5.4 s. The nodes used 28 cores, and a commit took 15 ms. So the median halved, the cold start got worse, and the goal is still missed. The earlier run was on another processor.

The rolling upgrade from 358eb0c to 422786cd passed, with 480,000 checked writes (`upgrade_node_by_node` of `scripts/test-upgrade`).
