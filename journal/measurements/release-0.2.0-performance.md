# Performance on one machine, in release 0.2.0

Status: current for that release. [Benchmarks](../../docs/internals/benchmarks.md) has the main figures.

Figures for several machines are in [scale](release-0.2.0-scale.md), and those for each port in
[interfaces](release-0.2.0-interfaces-performance.md). The [journal](speed.md) has the profiles and each change's gain.

## Method

    lumen-experiments/scripts/with_ram_disk lumen-experiments/scripts/measure_one_machine [CASE...]

This starts 3 new nodes with TLS and default settings, and prints one line for each case. The figures are from one sitting
of three rounds, in which commit 139182b alternated with release 0.1.0, Valkey and a prototype. A cell has one figure per round.

| | |
|---|---|
| Hardware | An otherwise idle 32-vCPU AMD EPYC (Zen 3) virtual machine on a shared host, over loopback. Steal time was under 0.5 s in a case, unless noted. |
| Disk | A direct 4 KiB write with `fdatasync` takes 0.5 ms. The disk does not sustain three nodes at 1 M writes/s, so all but the low-load cases use **a volume in memory**. They pay for direct I/O and `fdatasync`, but not for a device. |
| Load | `lumen bench` through the public Java client, with no ramp-up: 200-byte values, jittered reporting times, up to 256 mixed keys in a call, 4 Zipf-distributed reads for 27 writes. Latency runs from the scheduled send time. No request failed, unless noted. |
| CPU | All threads, the JIT compiler included. About 40% of the client's generates the load and checks every answer. |

Figures in parentheses do not count, because the third replica received under 99.9% of the measured writes.

## The standard run

With no case: 1 M writes/s to 20 M meters, measured for 60 s after 120 s (0.1.0: after 60 s). Every 10 s, the next node is
paused for 2 s. Each release has its own `bench`, and that of 0.1.0 does not mix keys.

| Figure | Lumen | Release 0.1.0 |
|---|---|---|
| Thousands of acknowledged writes per server CPU-second | **610, 621, 580** | 403, 426, 395 |
| Client µs per write | 1.9, 1.8, 2.0 | 1.7, 1.6, 1.7 |
| Write p50; p99, ms | 6.9, 6.7, 6.6; 11, 10, 11 | 11, 10, 12; 176, 29, 226 |
| Read p50; p99, ms | 4.4, 5.3, 4.5; 19, 19, 20 | 14, 13, 16; 183, 37, 231 |
| Write p99 during the pauses, ms | 12, 11, 12 | 52, 41, 71 |
| Read p99 during the pauses, ms | 21, 20, 23 | 55, 48, 58 |
| Mean time to write and sync a commit, ms | 1.3, 1.2, 1.2 | 2.4, 2.0, 2.8 |
| Failed requests, with the warm-up | 0 | 1.2 M in each |

At this rate a node commits every 6 ms. The slowest reads are of keys that a paused node missed, which need a write-back.

## Low load

`steady:27000:--warmup=6 lone-java lone-resp`, on the disk.

| Load | Figure | Result |
|---|---|---|
| 27,000 writes/s to 400,000 meters, for 5 s after 6 s | Write p50; p99, ms | 2.1, 2.0, 2.5; 4.2, 4.4, 5.1 |
| | Read p99, ms | 4.9, 5.1, 6.2 |
| | Cores of all 3 nodes | 1.0, 0.9, 1.0 |
| One write every 15 ms | Java client, p50, ms | 1.7, 1.7, 1.9 |
| | RESP, p50, ms | 1.9, 1.9, 2.1 |

## Throughput

2 M meters and no faults, for 10 to 12 s.

| System | Case or command | M writes/s | Thousands of writes per server CPU-second |
|---|---|---|---|
| Lumen with TLS | `heavy:1500000:--warmup=15` | 1.5 | **761**, (537, with 3 s of steal time), **600** |
| Then at a lower rate | `heavy:800000:--warmup=2:--duration=10` | 0.8 | 540, 449, 523 |
| Then through pipelined RESP | `resp:800000:--warmup=15` | 0.8 | 380, 281, 298 |
| Lumen without TLS | `--plaintext heavy:1500000:--warmup=15` | 1.5 | **935, 743, 839** |
| Valkey 9.1 without TLS, saturated | `lumen-experiments/peers/run.sh valkey --warmup 2 --duration 12` | 0.5 | 259, 256, 254 |
| Valkey 9.1 with TLS, saturated | The same, with `CREDENTIALS=DIRECTORY` | 0.12 | 119, 122, 117 |
| A write-only prototype without TLS, saturated, for 5 s | Not in this repository | 3.5 to 3.8 | 1,237, 1,353, 1,306 |

In the second round, 105,000 RESP requests failed during the warm-up. Valkey has a primary and two replicas, and waits for
two disks. Its [settings](peers.md) were tuned only without TLS.

## Large values

One Java client writes 64 KiB values in a closed loop: `large:0:--clients=1`, or `large:0:--threads=1` for 0.1.0.

| Figure | Lumen | Release 0.1.0 |
|---|---|---|
| Writes/s | (16,200), 14,800, (14,000) | 8,700, 8,400, 8,600 |
| Percent that the third replica received | 97, 100, 95 | 100 |
| Cores of the client; of the nodes | 4.4, 4.3, 4.8; 3.1, 3.2, 3.2 | 1.1, 1.0, 1.0; 4.1, 4.4, 4.1 |

An open loop of 13,000 writes/s overloads that client: p99 is 0.5 to 1.1 s, and the third replica receives 65 to 92%.
