# Aborted HTTP batches exhausted the heap

Status: fixed.

**Found by** an independent gateway tester (a model). Eight clients with the read token sent `:batchGet` requests of 7.6 MB
and reset their connections. A node with a heap of 1,022 MiB died within 6 s.

**Cause.** A closed connection released its input quota at once, while its body still waited for the worker. The bound
"one task for each connection" is no bound if a request outlives its connection.

**Fix.** A complete request's body stays charged until its response exists, whether or not the connection is open
(`Account.setPinnedInputBytes`). A wait for admission now fails at the close, so every request reaches that point. The worker
skips the body of a closed connection.

## The same mistake elsewhere

These were found by reading every command and endpoint.

| Uncounted memory | Fix |
|---|---|
| Aborted requests for the status, history, ring, metrics and static files queued without a limit. The files need no token. | Each reserves 128 KiB of the read quota; the first three 2 KiB for each node if that is more. The sizes are estimates: with 3 nodes, the largest response had 59 KB. |
| A JSON string of 16 MB was copied several times before its length was checked. | The parser refuses strings above 131,072 characters. |
| Jackson caches field names across requests, up to 50,000 characters each. | It refuses names above 64. |
| 8 KiB of short headers are about 2,700 fields, each with several objects. | At most 100 fields, then status 431. |
| A slice of 4 KiB decoded into about 200 waiting requests. | Slices have 512 bytes outside an announced body. |
| A request in flight kept its decoded head. | It keeps the three values that its response needs. |
| The timers of both ports kept closed connections reachable for 10 s. | RESP cancels its timer. That of HTTP keeps only an empty reference. |
| The index of a RESP command's arguments, 8 bytes each. | It is charged as input above 512 arguments. |
| A RESP pipeline kept the tables of its largest burst, and 16 spare tables had any size. | Tables shrink at 1/16 full, and spares have at most 4,096 entries. |
| A relay charged the results of reads as 0 bytes. | They are charged as they grow, up to twice `maxResultBytes`, and further keys get `OVERLOADED`. Reserving the worst case would allow only eight large frames at once. This has a unit test only; no relaying cluster of processes was run. |

[pipelined-read-exhausts-heap.md](pipelined-read-exhausts-heap.md) has two more.

## Every command and endpoint on a small heap

Three nodes with the default profile and `-Xmx152m`, the heap of a 512 MiB machine, without TLS, on an overloaded host. Each row ran for
2 s with 10 threads in each of four modes: the clients read their replies; up to 400 connections never read; they reset their
connections; they do so while the other two nodes are paused. One run of 0.2.0, and two of the fix.

| Requests | 0.2.0 | Fixed |
|---|---|---|
| `GET`, `METER.GET`, `METER.LOCATE` of 64 KiB values | Runs | Runs |
| `MGET`, `METER.MGET`, `EXISTS`, up to 10,000 keys | Runs | Runs |
| `METER.PUT`; `METER.MPUT` of 16 MB | Runs | Runs |
| A write, and an `MGET` or `EXISTS` of its key | Runs | Runs |
| `SCAN`, `METER.SCAN`, `METER.SILENT`, `DBSIZE` | Runs | Runs |
| `METER.DELETE`, `METER.RESET`; in the fix's second run with a version, and `METER.VERSION` | Runs | Runs |
| `PING`, `ECHO`, `HELLO`, `AUTH`, `INFO`, `COMMAND`, `CLIENT`, `CLUSTER`, `CONFIG`, `SELECT`, `READONLY`, `READWRITE`, `MULTI`, `EXEC`, `DISCARD`, `SET`, `QUIT` | Runs | Runs |
| An incomplete command of 10,000 arguments | Runs | Runs |
| HTTP `GET`, `PUT`, `DELETE`, `:reset`, `:locate` | **Out of memory** | Runs |
| `:batchGet` of 7.6 MB, and of large values | Runs | Runs |
| `:batchPut` of 16 MB, and one padded to 4 MiB | Runs | Runs |
| A JSON string of 16 MB | **Out of memory** | Runs |
| Long field names; 2,600 headers | Runs | Runs |
| `/v1/meters`, `:silent` | Runs | Runs |
| `/v1/status`, its history, `/v1/ring`, `/metrics`, `/health/*`, the six static files | Runs | Runs |

The first crash came within seconds of the 6,000 aborted incomplete commands, whose timers are the likely cause; that was not isolated.
The fixed node had 0 buffered bytes at the end. The run is short, and 0.2.0 survived the rows of the two reported bugs, so it
shows little by itself.

**Tests.** `RequestMemoryTest` (8 of 10 cases fail on the old code), `PipelineMemoryTest` and `ForwardedAnswerTest`. The reservation of the
operator's endpoints, the slice size and the HTTP timer have no test of their own. The bug's script and its control passed three times each.

**Cost.** Not measured. A RESP pipeline that is deeper than 4,096 records rebuilds its table for each burst, and a chunked body is decoded in
smaller slices. A request for metrics can wait if the read quota is full.

## Not fixed

Stalled uploads can fill the input pool, and other requests above 128 KiB then wait for their timeouts. Memory stays bounded. Closing a
sender after 2 s of silence would shorten the wait, but also close a client in a garbage collection; it was not built. The manual states the limit.

Input is charged after the read that brings it, and the worker's one parse needs a second buffer of the body's size.
Both are bounded, but not reserved in advance.
