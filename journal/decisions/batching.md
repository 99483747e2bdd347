# Commit batching, socket polling and TLS in bulk

Status: current.

[low-load-batching.md](low-load-batching.md) replaces the rule for rates below 150 MB/s.

## Problem

At 1 M writes/s, commit 8fcc7be made about 400,000 writes per server CPU-second. It committed every
millisecond, woke for every packet, and copied each frame together from 16 KiB TLS records. The target was
720,000, and then two thirds of the prototype, with write and read p99 at most 25 ms through rotating pauses.
[docs/performance.md](../measurements/release-0.2.0-performance.md) has the result.

Unless noted, figures are from an otherwise idle 32-vCPU Zen 3 VM, with the logs on a volume in memory. On its
virtual disk, commits took 6 to 34 ms and neither version sustained the rate. Variants were phases of one run, in
a build with run-time switches. Each cell has three runs, in thousands of writes per server CPU-second. Compare
only within a table.

## Against earlier versions

The standard run, in the order of the rows, with the storage and routing changes of the same period. The earlier
versions ran side by side, for 30 s after 45 s. Their first run exceeded its time limit with no output, for an unknown
reason, so each has only one undisturbed run. The `bench` of 0.1.0 does not mix keys, so its client has less work.

| Version | Steal time, s | Result | Client and server µs per write | Write; read p99 in the pauses, ms | Failed requests |
|---|--:|--:|--:|---|---|
| cefa4e7 | 0.1 | 599 | 3.55 | 11; 20 | 0 |
| 8fcc7be | 0.1 | 377 | 4.86 | 11; 18 | 0 |
| 0.1.0 | 0.1 | 436 | 3.89 | 20; 26 | 1.1 M in the warm-up |
| cefa4e7 | 27 | 531 | 4.04 | 17; 33 | 0 |
| 8fcc7be | 52 | 319 | 5.9 | 7,832; 7,930 | 2.4 M |
| 0.1.0 | 68 | 338 | 5.0 | 5,014; 5,014 | 13.8 M |
| cefa4e7 | 43 | 442 | 5.14 | 22; 36 | 0 |

In its undisturbed run, 8fcc7be had a write p50 of 2.1 ms and took 0.73 cores at 27,000 writes/s, and a lone write took
1.3 ms in Java and 1.5 ms in RESP: the same as now.

## Without faults

8 M meters; 2.5 s of each phase measured; alternating with 8fcc7be; a second cluster ran on the other 16 CPUs.

| Variant | Result | Client µs per write |
|---|---|---|
| 8fcc7be, the same two phases as the next row | 375, 379, 433; 367, 402, 403 | 2.2 to 2.6 |
| Commits and flushes every 6 ms, a poll every 3 ms, whole reads decrypted; first and last phase | 597, 556, 641; 587, 592, 645 | 1.7 to 2.3 |
| Without the interval, and so without polling | 401, 374, 415 | 2.1 to 2.3 |
| Without polling | 488, 543, 579 | 1.8 to 2.2 |
| Decrypting record by record | 515, 485, 555 | 1.9 to 2.3 |
| Commits every 10 ms | 569, 600, 617 | 1.9 to 2.2 |
| A poll every 6 ms | 602, 555, 618 | 1.8 to 2.0 |
| Clients flush every 2 ms, and both sides up to 256 KiB at once | 553, 531, 568 | 1.8 to 1.9 |
| Reads of 512 instead of 128 KiB | 542, 550, 536 | 2.0 to 2.1 |

The row "record by record" overstates the gain of `BulkTls`, because `FrameReader` is not tuned for small
pieces: without the interval, the new code is no faster than the old.

## Through pauses

We expected the hedge delay to decide read p99. It does not. A paused home misses 2 s of writes, and those keys
stay stale for a reporting period. Most read calls then contain a key that needs a write-back: four further
hops, each of which waited for a poll or a commit.

| 5 M meters, four clusters at once; the only pair of runs without steal time | Result | Read p99, ms |
|---|---|---|
| As in the second row above | 597 | 44 |
| Only commits wait for the interval; other frames leave at once | 576 | 37 |
| That, with 5 ms and a poll every 2 ms | 554 | 31 |
| The first two rows with huge pages for the heap and `malloc` | 601; 595 | 43; 35 |
| The first two rows with `-XX:MaxInlineLevel=15` | 584; 575 | 45; 38 |

Neither JVM option gained more than the noise, and neither is used.

| 20 M meters, one pause in each phase of 10 s | Result | Each second's read p99, ms: in the pause; otherwise, the median |
|---|---|---|
| **Shipped:** commits every 6 ms, other frames at once, a poll every 1 ms | 549, 534, 572 | 19 to 24; 18 |
| A disputed read first asks all three homes | 586, 550, 580 | 21 to 34; 9 |
| That, and a write-back is committed at once | 519, 497, 503 | 10 to 25; 9 |
| Both, with a poll every 2.5 ms | 553, 528, 559 | 9 to 33; 12 |

The last three rows are `lumen-experiments/patches/read-tie-break.patch`. The third home cannot help while it is
paused, and reads that are waiting for it when the pause begins are late twice. So the simplest variant is the
one that keeps 25 ms in every pause. That bound costs about a tenth of the CPU.

## What remains

A profile of one node on a shared Zen 5 machine, with 12 M meters, pauses, and the log on tmpfs:

| Part | Share of CPU |
|---|--:|
| Table update | 20% |
| Reads | 11% |
| Decryption (the cipher itself is under half; BoringSSL copies in and out) | 9% |
| Parsing, CRC16 and XXH3 of written keys | 9% |
| Log writer | 8% |
| Log cleaning | 7% |
| Encrypting and sending replies | 7% |
| Copy to the log, and checksum | 5% |

No single change reaches the target. Keeping a paused home current would remove the write-backs, and so allow the
longer poll again.

## Not throttling a closed loop

A sender with a window loses throughput to every millisecond of waiting, so the write rate alone cannot choose the
interval.

| Rule | Verdict |
|---|---|
| An interval from the event loop's CPU use | Not built: a node takes 0.2 cores at 27,000 writes/s, and only 0.5 at 1 M. |
| Grow it while writes arrive during commits | Never grew on a fast volume. A commit starts when a packet arrives, and ends before the next one. |
| Try the full interval for four commits, keep it if the rate holds, and leave it when senders are silent during commits | Shipped (`BatchingPolicy`). Checked against a model of a windowed sender in its unit test. |

One real client with `--window=2000`, alternating on a busy machine, wrote 177, 177 and 139 thousand records a second
to 8fcc7be, and 251, 192 and 259 thousand to cefa4e7.

## The CPU term of the interval

It followed the whole host's load, so other programs slowed a lone writer from 900 to 75 writes/s. Removing it was
worse on the fleet, where a tunnel on the node's own core pays for each packet. `CpuLoadSampler` now takes the load
of the allowed CPUs, capped at three times the process's own use. After a commit of at most 512 bytes, the term does
not apply. `CpuLoadSamplerTest` covers a new class, so it could not run on the old code.

## Read limits with TLS

Netty keeps the allocator of a channel's first read, which was the handshake's. `ReadSizer` is now installed before
it. The test in `TcpListenersTest` fails when that step is removed.

## A cold client's handshakes

300 TLS connections from 10 clients of a new JVM without the AOT cache, on a busy machine, alternating:

| | CPU-seconds of the handshake threads | Of the process |
|---|---|---|
| Each connection validates the certificate | 1.87, 2.07, 1.90 | 5.5, 5.6, 5.6 |
| `CachingTrustManager` | 1.54, 1.35, 1.54 | 4.9, 4.3, 4.8 |

The time until all were open did not change measurably (0.9 to 1.9 s). The rest is class loading and interpreted code.

## Pure ACKs

On a fleet node, 15 to 20% of the packets are pure ACKs. Linux sends one when two segments arrive with no reply
between them, and we found no socket option that prevents it. They are unchanged.
