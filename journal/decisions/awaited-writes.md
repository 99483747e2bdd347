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
