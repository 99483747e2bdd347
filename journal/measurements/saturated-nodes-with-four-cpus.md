# Three saturated nodes with 4 CPUs each

Status: current.

## Parallel phases at 2d60cc09

2d60cc09 against 358eb0c, alternately and the old build first, on a 32-core EPYC VM that ran nothing else, on a shared host; 20 CPUs for each build's own `bench`. TLS, 2 M meters, logs in memory, default clients.
No run had an error. The runs ended before the first keyed repair round of changing records, which starts 240 s after a node's start.

    with_ram_disk measure_cores --rounds 1 --warmup 25 --duration 20 --rate 0 BUILD/bin/lumen

| Build | M writes/s | Thousands per server CPU-second | Write p50; p99, ms | Read p99, ms | Third replica's share | Steal, CPU-seconds |
|---|---|---|---|---|---|---|
| Old | 2.14, 2.35, 2.28 | 699, 759, 733 | 25, 24, 25; 39, 36, 39 | 116, 67, 65 | 0.995, 1, 0.992 | 0.5, 0.1, 0.1 |
| New | 4.38, 3.76, 3.93 | 563, 487, 497 | 13, 15, 14; 20, 24, 23 | 25, 30, 28 | 1, 1, 1 | 0.2, 6.6, 1.4 |

The ratio of the medians is **1.72**, against a goal of 2.5, and **a write costs 47% more server CPU**. The first and third old runs do not count by the 99.9% rule; against the second alone, the ratio is 1.67.
The first new node used about 2.5 of its 4 CPUs: 0.9 for the event loop and 1.5 for the workers. `bench` used 6.9 to 7.9 cores, against 4.7 to 4.9 for the old build.

## Parallel phases

b162d23a without an AOT cache against 358eb0c, alternately, on 20 CPUs of a shared Xeon VM, 8 of them for `bench`. TLS, 2 M meters, logs in memory. The runs are short: 6 s after 13 s with
the default clients, and then on the same cluster 6 s after 4 s with `--clients 8 --window 8192`. No run had an error, and the third replica's share was 1 in all.

| Build | Clients × window | M writes/s | Thousands per server CPU-second | Write p99, ms | Steal, CPU-seconds |
|---|---|---|---|---|---|
| New | 4 × 16,384 | 2.65, 3.82, 3.19 | 439, 546, 481 | 37, 23, 33 | 18, 0.2, 0.4 |
| Old | 4 × 16,384 | 1.65, 1.85, 1.89 | 494, 512, 517 | 57, 48, 49 | 10, 10, 2 |
| New | 8 × 8,192 | 2.23, 3.80, 3.13 | 415, 587, 503 | 62, 27, 41 | 11, 0.1, 2 |
| Old | 8 × 8,192 | 1.64, 2.07, 2.03 | 509, 678, 638 | 58, 42, 45 | 8, 0.1, 2 |

With the defaults that is **1.4, 2.1 and 1.7 times** the old median, against a goal of 2.5, and with 8 clients 1.1, 1.9 and 1.5 times. By the medians, a write costs 6% more CPU than the old one's with the defaults, and 27% with 8 clients.
A node used 1.5 to 2.3 of its 4 CPUs, and `bench` 4.6 to 6.2 of its 8.

## What limits the parallel phases

A 32-vCPU EPYC VM that ran nothing else, on a host that did; 20 CPUs for `bench`. TLS, 2 M meters, logs in memory, 5 s after a warm-up of 7 or 14 s, one run in each row.
The build is 83abf3dd, before `BusyWait`. `--clients` and `--window` were set with `--bench-option`; the defaults are 4 and 16,384. Steal is in CPU-seconds of the 5 s.

| Build | Clients × window | M writes/s | Thousands per server CPU-second | Write p50; p99, ms | Third replica's share | Steal |
|---|---|--:|--:|---|--:|--:|
| 358eb0c | 4 × 16,384 | 1.97, 1.78 | 600, 541 | 28; 46 and 31; 45 | 1, 0.98 | 0.3 |
| 358eb0c | 8 × 8,192 | 2.29 | 738 | 22; 38 | 0.96 | 0 |
| 358eb0c | 8 × 16,384 | 2.19, 2.02 | 707, 596 | 42; 65 and 51; 78 | 0.89, 0.83 | 0.1 |
| Phases, commits of up to 4 MiB | 4 × 16,384 | 2.57, **1.27** | 412, 240 | 22; 36 and 41; 96 | 1, 0.98 | 7, 21 |
| The same | 8 × 8,192 | 3.13, 2.16 | 479, 358 | 19; 29 and 23; 60 | 1, 1 | 2, 16 |
| The same | 8 × 16,384 | 3.99, 3.52 | 521, 460 | 26; 39 and 29; 47 | 0.96, 0.94 | 2, 4 |
| The same, with 6 CPUs for each node | 8 × 16,384 | 4.71 | 488 | 21; 98 | 1 | 4 |
| Phases, commits of up to 2 MiB | 8 × 8,192 | **4.35** | 575 | 13; 21 | 1 | 0.1 |
| The same, without pacing by CPU load | 8 × 8,192 | 4.14 | 562 | 14; 24 | 1 | 2 |
| The same, without the packet budget | 8 × 8,192 | **1.67** | 278 | 33; 63 | 1 | 18 |

Nine more runs with other commit sizes and pacing gave 1.4 to 4.5 M, by their steal time. It hid every setting's effect, so the gain of 2 MiB is not resolved; those commits took 1.6 ms instead of 2.4 to 2.8.
Most runs of the new build had a RAM disk for each node, which changed nothing that could be seen.

- **Without steal, the window limits the rate.** At 4.35 M, phases took 0.86 of the time, but ended after 1 MB and 0.9 ms because the sockets were empty, and a node used 2.5 of its 4 CPUs.
  The 65,536 records of the window then allow 13 ms. A larger window makes the slowest node miss copies, and such a run does not count.
- **With steal, the rate falls below that of one thread on a quiet host.** 358eb0c met no steal in its runs, so there is no comparison under it. Threads slept for 0.6 s in each second on tickets, against 0.2.
  `BusyWait` answers that, but was not measured on a busy host.

## The fork-join

a99c34ce against 358eb0c, alternately, on 20 CPUs of their own, while builds ran on the other 12. TLS, logs in memory, 25 s of warm-up and 20 s measured.

    with_ram_disk measure_cores --rounds 3 --warmup 25 --duration 20 --rate 0 NEW/bin/lumen OLD/bin/lumen

| Build | M writes/s | Thousands per server CPU-second | Write p99; read p99, ms | Third replica's share |
|---|---|---|---|---|
| New | 2.72, 2.78, 2.95 | 433, 439, 466 | 34, 32, 30; 41, 40, 34 | 1, 1, 1 |
| Old | 1.91, 2.39; the third run hit a time limit | 622, 784 | 45, 37; 144, 112 | 1, 0.98 |

That is 1.2 to 1.5 times, against a goal of 2.5, and **each write costs 35 to 80% more CPU** once the workers run. The old second run does not count by the 99.9% rule.
The event loop is 84% busy, the workers use 1.15 cores, and the client 4.5 to 5. So a node still uses only two of its four CPUs. Whether the loop's serial part or the generator's window limits it was not separated.
