# Reads at the start of a stall, and when the workers start

Status: current.

**Problem.** In [the standard run of 2d60cc09](../measurements/standard-run-after-the-redesign.md), a paused node's keys had a read p99 of 27 to 51 ms, against a goal of 25.
The workers also ran at a load that one event loop handles.

## Where a read's time goes

From the second pause on, the two other homes differ on a tenth of the keys, so most calls need a write-back. Such a call takes 11 to 16 ms, against 4 ms otherwise.
Its p99 is 18 to 21 ms on a calm host. The rest of the tail came from **the first 80 ms of each pause**: 1.2% of a pause's reads took over 25 ms there, which alone decides a p99.

Senders avoid the homes that were paused last, so with rotating pauses every read and every forwarded read prefers the home that is paused next. A read then waited for it up to three times:

| Wait | Length | Change |
|---|---|---|
| The client's own read | Each read's own hedge delay, about 14 ms | All reads behind a silent home count as old as the first, and are hedged together. |
| The disputed keys, forwarded to the paused home | The hedge delay of forwarded reads, about 26 ms | They go to a home that has just voted on them. |
| The next coordinator's read | Its hedge delay, which includes its write-backs, and is 106 ms before its first samples | After a write-back, and for its first read, a node asks every home that is not late. |

The lengths are computed from the mean latencies. In `ReadHedgeTest`, the slowest read of a pause fell from 25 to 29 ms to 11 to 13 ms, where the usual one takes 6.

## Each change

Two standard runs, of 200 and 150 s after 50 s, on an otherwise idle 32-core EPYC VM with under 0.4 s of steal time. Logs were in memory, and commits took 1.1 ms.
Each switch took a random value in each phase of 0.5 s (`lumen-experiments/patches/standard-run-phases.patch`). A figure is the fitted mean of the phases with that value, so it averages over the other switches: compare only within one table and run.
Server cores exclude the compiler, and differences below 0.03 are noise. The read p99 is the mean of the phases' p99 in a pause, after its first 80 ms.

| Read rules | Reads over 25 ms in the first 80 ms of each pause, % | Server cores |
|---|---|---|
| As before | 0, 0, 18, 28, 28, 28, 29, 29, 30, 30, 31, 34, 34, 40, 50 | 1.72; 1.80 |
| The first two changes | 4, 15, 29, 29, 29, 36 | 1.69; 1.83 |
| **All three** (shipped, with the node's first read added later) | 1, 2, 2, 3, 3, 3, 4, 4, 5, 7, 9, 9, 13, 24 | 1.73; 1.81 |

The first two gain nothing by themselves, because the read then waits at the next coordinator. The third was not measured alone.
It makes a coordinator with frequent write-backs read three homes instead of two, whose cost on a large forwarded fleet was not measured.

| Workers start this far behind | Server cores | Of which workers | Write p99 in a pause, ms |
|---|---|---|---|
| 6 ms, as before | 1.73; 1.84 | 0.040; 0.062 | 14.2; 14.6 |
| **20 ms** (shipped) | 1.69; 1.79 | 0.019; 0.024 | 14.6; 14.8 |
| 100 ms | 1.71; 1.81 | 0.006; 0.010 | 14.3; 13.9 |

So the workers cost 2%, and do not explain the runs of 2d60cc09 that were a quarter slower than the best. The detector still counts elapsed time, so steal time should start them as before, 14 ms later; that was not run.

Saturated nodes lose nothing. b3732374 alternated with its parent on the idle EPYC VM, without an AOT cache, and with under 0.2 s of steal time:

    with_ram_disk measure_cores --rounds 1 --warmup 13 --duration 6 --rate 0 BUILD/bin/lumen

| Build | M writes/s | Thousands per server CPU-second | Write p99; read p99, ms |
|---|---|---|---|
| Parent | 3.89, 4.08, 3.99 | 492, 515, 510 | 25, 24, 25; 33, 31, 33 |
| b3732374 | 4.07, 3.75, 4.36 | 529, 488, 577 | 25, 29, 23; 32, 34, 30 |

## What lost

| Switch | Server cores | Write p50, ms | Read p99, ms |
|---|---|---|---|
| A commit every 6 ms, or at 2 MiB (kept) | 1.61 | 8.5 | 20.9 |
| At 1 MiB | 1.69 | 6.8 | 19.7 |
| At 768 KiB | 1.71 | 6.4 | 18.4 |
| At 512 KiB | 1.81 | 5.9 | 18.2 |
| After a write-back, a poll every 0.5 ms | 1.90 | 5.8 | 16.4 |
| Every 1 ms (kept) | 1.80 | 6.3 | 19.9 |
| Every 2 ms | 1.71 | 7.5 | 27.4 |
| A sleep before every poll, against none; both runs | −0.03; −0.01 | +0.4; +0.6 | +3.0; +2.5 |

**The goals for CPU and for the median exclude each other.** Commits of 1 MiB would give about 0.52 times the write p50 of 358eb0c, where the goal is 0.55, for 5% more server CPU. CPU is the headline, and further from its goal.

Two other methods failed. Two clusters side by side on 16 CPUs each met up to 165 s of steal time, and four of the eight runs with a result fell seconds behind. Phases on a shared VM did the same.

## What stands in the way

- **Server CPU.** A profile with 20 M meters on a Xeon, at 0f5d54da: the table 20%, decryption 14%, parallel phases 9%, reads 7%, encrypting and sending replies 6%, the log's buffer 5%, parsing 5%, cleaning 5%, and repair after the pauses 4%.
  That is [the earlier profile](replica-write-cost.md#what-stands-in-the-way) again. The goal of 1.5 needs about a quarter less, and no part is that large.
- **The keyed round is unchanged.** By its cost of 130 to 160 ns for each record, twice in 4 minutes, it averages 4 to 5% of a node in the standard run, and 5 to 7% in the national fleet. It runs for about 100 s, which would explain the 16% in a profile.
  A cached fingerprint cannot help, because the round reads only records that have changed, under a new secret. Equal digests cannot either, because it exists to check them.
  A second digest under a secret would remove the scan, but adds two keyed hashes to every write: more than the scan costs, at one write of a key in 20 s.
- **Client CPU** is unchanged. The threads of `bench` itself, with the encoding of their calls, take 37% of it, and encrypting and sending three copies 20%.
