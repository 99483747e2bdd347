# The HTTP port

Status: current.

The problem: HTTP shares the event loop and the heap with replication, so no client may exhaust either.

## One request at a time

The router does not order concurrent requests, so running a pipeline concurrently would need the per-key
ordering that RESP has. Few HTTP clients pipeline, so a connection serves one request at a time. That also
bounds what a client that never reads can hold. Netty's aggregator was not used: it buffers a body before
the token can be checked, and has no budget across connections.

## What the bad-input tests found

| Finding | Fix |
|---|---|
| Twenty unread batch reads of 26 MB each ended a node that had a 128 MB heap. The budget counted responses, but not the results that were still arriving. | `ReadLimiter` reserves the worst case before a read starts, and one result is limited to a sixteenth of the heap. |
| A half-closed pipeline lost its last response. The first guess, the decoder's handling of the end of input, was wrong: turning reading back on after the end closes the channel. | Reading stays off. |
| While looking for that: a pipeline was queued as decoded objects, far larger than its bytes. | `InputQueue` holds raw bytes and decodes 4 KiB at a time. |

## The worst gap between the interfaces

In the first run of `InterfaceBenchmark`, HTTP with 64 KiB values was furthest from the Java client in
server CPU: 917 against 173 µs per scanned record, and 1,295 against 367 per record of a batch write. A body
was copied as its buffer doubled, again into an array, and through a string for base64; a response went
through a growing stream and a second array. Commit 22511de removes those copies; its parts were not measured
separately. Three alternating runs of it and its parent, on a shared 32-core AMD EPYC VM whose load fell
during the runs, which favors the later figure of each pair:

    lumen-experiments/scripts/run interfaces.InterfaceBenchmark --directory D --rounds 1 --value-size 65536 --only HTTP

| Operation | Server µs per record, before | After | Median records/s, before | After |
|---|---|---|--:|--:|
| put | 1,983, 2,321, 1,983 | 1,960, 1,257, 1,345 | 1,812 | 3,036 |
| get | 655, 600, 576 | 572, 490, 361 | 5,653 | 7,581 |
| put 16 | 1,501, 1,297, 1,361 | 1,151, 1,050, 981 | 2,455 | 3,495 |
| get 16 | 582, 661, 621 | 449, 359, 410 | 4,404 | 6,021 |
| scan | 779, 647, 773 | 433, 428, 695 | 3,391 | 4,688 |

The gap is narrower, not closed: batches of large values still cost 3 to 4 times the Java client's server
CPU through HTTP, and 2.5 to 3 times through RESP. Since RESP has most of it too, the next suspect is what
they share, the router's heap buffers, which grow by doubling.

## Closing that gap

The suspect was right. A batch lived on the heap in arrays that were zeroed, doubled by copying, and copied
again by each collection of the 16 MiB young generation. The changes, which were not measured separately:

- Bodies, records, results and the loopback's replies come from `BufferPool`. Netty's pool was rejected
  by reasoning, because every failure path would have to release; here a forgotten buffer is garbage.
- A batch refers to its request's records instead of copying them, and a heap value is hashed through its
  array; see [the RESP pipeline](resp-pipeline.md).
- A result is sized by its first large record. After pooling, copies were still 38% of a scanning node.
- A base64 string is scanned once, a word at a time. Two bytewise scans with Netty's `indexOf` took 18% of
  a node that received batches.

Commits `2bb125f` and `b93ed99` alternately, on 12 cores of the shared VM, with the data on tmpfs. Server
µs per 64 KiB record; no run had an error.

    lumen-experiments/scripts/run interfaces.InterfaceBenchmark --directory D --rounds 1 --seconds 1.5 --value-size 65536 --only '16|scan'

| Operation | Interface | Before | After | Times Java's median, before | After |
|---|---|---|---|--:|--:|
| put 16 | Java | 369, 320, 314 | 313, 272, 307 | | |
| | RESP | 677, 641, 724 | 356, 374, 356 | 2.1 | 1.2 |
| | HTTP | 990, 1,042, 1,063 | 586, 585, 619 | 3.3 | 1.9 |
| get 16 | Java | 67, 73, 78 | 66, 56, 63 | | |
| | RESP | 356, 345, 342 | 86, 79, 82 | 4.8 | 1.3 |
| | HTTP | 381, 383, 410 | 168, 178, 162 | 5.3 | 2.7 |
| scan | Java | 67, 62, 67 | 66, 64, 68 | | |
| | RESP | 352, 379, 359 | 134, 138, 138 | 5.4 | 2.1 |
| | HTTP | 476, 435, 438 | 172, 174, 177 | 6.6 | 2.7 |

What is left is the work that the Java client does in its own process: the node assembles the result
from the coordinators' replies and copies it to the socket. HTTP also converts base64, and Jackson reads
each string bytewise (7% of a node). Java's client and server together take more CPU than RESP's for a batch
read.

## Metrics and history

The event loop copies plain values, and a worker thread loads the Prometheus library and formats them.
The status page's history is kept by the node, not the browser, because operators open the page after an
incident. A sample names only observed, unhealthy or changed peers, so it does not grow with a healthy
cluster. In the first 1,000-node screenshot the ring's arcs were narrower than a pixel and hid the failed
nodes in moiré; healthy arcs now merge into a background, and the others are widened.
