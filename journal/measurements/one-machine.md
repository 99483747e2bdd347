# The direct path on one machine

Status: current for the commits that it names.

Problem: release 0.1.0 (commit 5585528, "old") had a write p50 of 8.5 ms at 27,000 writes/s beside an fsync
of 0.4 ms. The [new data path](../decisions/data-path.md) was tuned on a fleet. This entry checks it on one machine, and
records what it costs.

Hardware and cases are in [docs/performance.md](release-0.2.0-performance.md). Old and new ran alternately, by
`measure_one_machine --lumen CHECKOUT/bin/lumen`. Each table is one sitting on its own VM. Each version ran
its own `bench`. The old one does not mix the keys of a call, so the rise in client CPU below is an upper
bound on the cost of the direct path.

## Latency (commit a0e4256)

| ms | Old | New | Target |
|---|---|---|---|
| Write p50 at 27,000 writes/s | 8.6, 9.1, 8.6 | 2.0, 2.2, 1.9 | See below |
| Write p99 | 12.6, 14.5, 12.5 | 4.0, 4.5, 3.8 | |
| Write p99 during a pause | 14.0, 15.7, 13.9 | 8.5, 7.5, 5.9 | 12: met |
| Read p99 during a pause | 8.2, 9.3, 8.5 | 11.2, 9.0, 7.5 | 12: met |
| Lone Java write, less one fsync | 1.23, 1.64, 1.41 | 1.16, 0.70, 0.73 | 1: missed in the run on a busy host |
| Lone RESP write, less one fsync | 1.51, 2.02, 0.97 | 1.32, 0.96, 1.00 | The same, with no margin |
| Failed requests, new nodes at 400,000 writes/s | 0 | 0 | 32 cores hide the old cold start |

The prototype (`FleetRoofline.java`, not in this repository; passed with `--reference`) sends directly, commits
without pacing, and has no TLS, reads or index. Its p50 depends on its linger, which the target of 1.5 times
does not name:

| Reference | Write p50, ms | New Lumen over it |
|---|---|---|
| Prototype, 2 ms linger (its setting in the design's fleet runs) | 1.7, 1.7, 1.6 | 1.2, 1.3, 1.2: met |
| Prototype, 1 ms (Lumen's shortest interval) | 1.1, 1.2, 1.1 | 1.8: missed |
| Prototype, no linger | 0.8 | 2.4 to 2.7: missed |
| Valkey, 27 keys in a pipeline (9 gave 3.5 ms and 54 gave 4.8 ms in an earlier sitting) | 7.4, 2.8, 2.8 | 0.3, 0.8, 0.7: met |

On three other VMs Lumen's p50 was 1.45 ms (commit 37755d7), 1.46 ms (2a62f8c), and 1.67, 1.51 and 1.49 ms
(4cc93a6, with the same pacer as a0e4256). Their commits took 0.36 to 0.44 ms instead of 0.55 ms.

## CPU as load falls (commit d206252)

| Writes/s | Old, cores of all nodes | New | Old write p50, ms | New |
|--:|---|---|---|---|
| 270,000 | 1.15, 1.09, 1.17 | 1.39, 1.37, 1.32 | 9.2, 9.2, 9.3 | 2.3, 2.4, 2.2 |
| 27,000 | 0.58, 0.57, 0.48 | 0.75, 0.66, 0.73 | 8.6, 8.6, 8.6 | 1.4, 1.6, 1.7 |
| 5,000 | 0.99, 0.98, 0.91 | 0.66, 0.61, 0.67 | 2.5, 2.5, 2.4 | 1.5, 1.4, 1.5 |
| 1,000 | 0.73, 0.76, 0.71 | 0.48, 0.49, 0.49 | 1.0, 1.4, 0.9 | 1.1, 1.2, 1.1 |
| 100 | 0.17, 0.17, 0.15 | 0.14, 0.13, 0.12 | 1.6, 1.5, 1.3 | 1.4, 1.3, 1.1 |

CPU now falls with the load in every run. At 27,000 writes/s it is 28% higher than before, for a fifth of the
latency. At 100 writes/s the new `bench` process used 0.36 to 0.41 core in these first seconds, and the old
one 0.1; we did not find out why.

## CPU at high rates (commit 4cc93a6)

This commit precedes the change that stops reading a client while its writes wait for the disk.

| Load | Version | M writes/s | k writes per server CPU-second | Client µs per write | Write p50, ms |
|---|---|---|---|---|---|
| Fixed | Old | 1.0 | 385, 448, 476 | 1.75, 1.40, 1.38 | 9.4, 8.6, 8.5 |
| | New | 1.0 | 352, 382, 403 | 2.47, 2.30, 2.34 | 3.0, 2.7, 2.7 |
| Saturated | Old | 1.70, 1.73, 1.94 | 490, 502, 576 | 1.29, 1.05, 0.92 | |
| | New | (2.14), (1.92), 2.12 | (636), (584), 632 | 1.71, 1.74, 1.64 | |
| Saturated RESP | Old | 0.96, 1.06, 1.07 | 326, 368, 371 | 1.92, 1.73, 1.67 | |
| | New | 0.92, 0.93, 0.87 | 304, 312, 291 | 2.27, 2.09, 2.16 | |

- **The client pays 0.7 to 0.9 µs more per write, about 1.6 times as much.** It encrypts and sends three
  copies. Traffic between the nodes fell from 510 bytes per write to at most 3.
- **Below saturation the servers pay for the latency:** 15% fewer writes per CPU-second at 1 M writes/s.
  `perf` on one node shows 32% of its time in the kernel there, and 55% at 27,000 writes/s, where task
  switches alone take 27%. TLS takes 8% and 5%.
- **Pipelined RESP regressed** by 17% per CPU-second and 14% in rate. Its commits take 1.1 ms instead of
  2.6 ms, which suggests smaller batches; it was not profiled, and is not fixed.
- **Two of three saturated runs do not count:** the third replica received 99.8% and 99.3%, against 100%
  in the old version, where every node coordinated a share and so held the closed loop back. With
  `--window=0` it received 97.4%. Making the client wait for its third home would fix that, but a slow
  replica must never slow the other two, so we left it.
- A saturated client did not switch to forwarding: the nodes exchanged at most 1 byte per write in five
  runs, one of them with `--window=0` and a p50 of 217 ms. Forwarding shows as 500.
- With 64 KiB values one Java client wrote 3,800 records/s, and 64 RESP connections 9,200; in the old
  version both wrote 13,000. That run had a busy host, but the ratio points to the client's one I/O thread,
  which now sends every value three times.

## Wrong guesses

- That the direct path would save server CPU at every rate. It does so only near saturation.
- That a case does not depend on the one before it. At commit 2a62f8c, after 1.5 M writes/s, read p50 at
  27,000 writes/s was 4.2 ms instead of 1.5 ms, probably from a node's stale latency mean. Since the pacer
  lets that mean decay while idle, three such runs gave 1.6 to 1.8 ms.
- That `bench` at 50 writes/s measures a lone write. At that rate a new JVM stays interpreted, which adds
  1 to 2 ms. `LoneWrite.java` warms its client first.

## Figures of 0.1.0 that were not measured again

Without TLS, by `lumen-experiments/scripts/measure`; docs/performance.md at commit 5585528 has the details.

| What | Result |
|---|---|
| k writes per server CPU-second, saturated | Lumen 734 to 970; write-path prototype 1,036 to 1,175; Valkey 169 to 214, or 128 with a sequence check; Cassandra 11 |
| A paused node at 1.55 M writes/s | Write p99 19 to 28 ms; up to 14% failed requests with 47 to 84 s of steal time |
| 40 M meters at 2.7 M writes/s on 6 nodes | Carried by a disk that overwrites 2 GB/s (p99 279 ms); 1.06 M writes/s on one whose commits took 72 ms |
| Table memory | 267 to 286 bytes per 234-byte record |
| Longest garbage collection pause | 8.9 ms at saturation, 86 ms under overload |
