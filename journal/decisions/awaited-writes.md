# Writes that a caller waits for

Status: current.

## Problem

With [low-load batching](low-load-batching.md), a sequential writer beside a stream waited up to 10 ms for each write, against 1 to 3 ms
in 358eb0c. The node's probes see only its total rate, and a node cannot tell such a sender from a paced one.

## Decision

The sender tells it. `SequentialWriteDetector` marks a write of up to 16 records if its thread, or its RESP or HTTP connection, has no other
unanswered write, and had none at the three before. The mark is the status `AWAITED` of the request frames, and passes coordinators and relays.
That code was unused, and 0.3.0 ignores it in a request, so it needs no feature level.

A home commits an awaited write after the interval of 358eb0c: none below 38 MB/s, and above that in proportion to the rate, up to 6 ms.
For 100 ms it neither pauses that connection nor grants it a send interval. A write-back uses the same timer.

| Option that lost, by reasoning | Why |
|---|---|
| Mark a write if its router is idle | A thread that shares a client with a stream, or a connection to a busy node, is never marked. |
| Mark the blocking calls | It misses `putAsync(...).join()`, RESP and HTTP. |
| Mark after one write without an overlap | A stream with gaps above the latency, such as a sink task, would keep its homes from batching. |
| Mark batches of any size | A pool of HTTP connections has one request on each. A sequential writer of over 13 records changes the rate of a node at the fleet's load by a fifth, which the probes detect. |
| Commit an awaited write at once at any rate | One sequential writer would cost a node at 1 M writes/s [a third of its efficiency](batching.md). |

The interval is also 0 below 400 KB/s, so 358eb0c's test of the return to zero within 1 s passes again.

## What it costs

While awaited writes arrive more often than every 10 ms, a node commits for each, at most as often as 358eb0c did.
That includes many HTTP connections with one small request each. The delay remains for a client of 0.3.0, and for a sequential writer whose
batches are too large for the mark and too small beside the stream for the probes.

## Result

One run of each build on 4 CPUs of a busy Xeon VM, with TLS and the log in memory. The steal time was 1.7%, so differences of 0.7 ms mean nothing.

    with_ram_disk measure_one_machine steady:27000:--warmup=15:--duration=15+lone-java+lone-resp+sequential-resp+sequential-http

| Beside 27,000 writes/s, ms | Java, lone p50 | Java, sequential mean | RESP, lone p50 | RESP, sequential p50 | HTTP, sequential p50 |
|---|--:|--:|--:|--:|--:|
| 358eb0c | 2.33 | 2.77 | 2.21 | 1.03 | 2.73 |
| 250b32ca | 1.89 | 2.41 | 1.44 | 1.71 | 1.85 |

Streams have since been left unpaused after an expedited commit, which saves the sequential writer a turn of the event loop; that was not timed.

## Sequential writes after a load

They were slower because of the pacer's CPU term. After a load, the nodes use 0.8 cores for a few hundred writes a second, which we
attribute to the compiler. On 4 CPUs that passes 35%, and only commits of at most 512 bytes were exempt. Sequential RESP writes of 1 KB, right after 64 KiB values, in one build, alternately:

| CPU term | p50, ms |
|---|---|
| On | 1.40, 1.49, 2.11 |
| Off | 0.85, 0.98, 0.98 |

358eb0c has the same term. A commit whose only write is awaited is now exempt at any size. Two later runs of each gave 0.90 and 1.81 ms, against 2.37 and 1.55 for 358eb0c.
The two higher figures had 15 and 17 s of steal time, and the others at most 1.2 s.

## The sink's delay

The p99 of 220 ms until a record is visible did not repeat with warm processes. On 6 CPUs after 40 s at 27,000 records/s it was 10.5 ms for 358eb0c and 20.2 ms for 6d7011b.
During the warm-up it was 515 and 618 ms, so that run had probably measured the cold start. The 10 ms are the commit interval, and remain.

Keeping the sink's connections paused after a write-back, unless they also carry reads, gained nothing: 0.335 against 0.341 cores in alternating phases of one run
(`lumen-experiments/patches/pause-writers-during-write-backs.patch`).
