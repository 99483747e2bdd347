# Testers' leads on the gateways, the Java client and the sink

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

Independent testers (models) left these observations and untried ideas. Each was checked by reading the code, unless its row names a test.

| Lead | Outcome |
|---|---|
| HTTP `PUT` and reset ignore a query. | **Fixed.** `PUT /v1/meters/k?2` wrote the key `k`. Both now get status 400, as `DELETE` does (`RequestHeadsTest`). A `GET` still ignores its query. |
| The sink takes `{"n":12x3}` and the truncated `{"n":123` for sequences. | **Fixed** for UTF-8: a number needs a delimiter (`ReadingConverterTest`). The rest of the value stays opaque. |
| `close` waits for ever after an I/O thread has ended. | **Fixed** for a thread that has ended without an exception before `close` (`JavaClientIT`). [An exception](../client/dead-io-thread-not-replaced.md) already ended the calls, and that fix covers the handshake thread. |
| A value that got `CONFLICT` was read back. | The guarantees allow it if a home lacked the first value. The RESP page has that caveat again. |
| Aborted `:batchPut` and `/metrics`; small heaps; `EXISTS` | Settled by [two](../gateways/aborted-batches-exhaust-heap.md) [fixes](../gateways/pipelined-read-exhausts-heap.md). |
| Eviction through the reply quota | [Settled](../gateways/withheld-reply-evicts-client.md). |
| `DBSIZE` before repair | [Documented](../gateways/dbsize-without-quorum.md). |
| `DBSIZE` once "counted 32768 of 16384 partitions". | Not reproduced. Two homes with different views both counted, and the check refused that sum as `UNAVAILABLE`. |
| A scan waited for closed connections; `scanSilent` overloaded its client. | [Not a bug](../gateways/scan-waits-for-closed-connections.md); [fixed](../client/silent-scan-overloads-own-client.md). |
| Preconditions are ignored. | [Fixed](../gateways/http-precondition-ignored.md). |
| A `PUT` with neither a length nor chunks stores an empty value. | Not a bug: HTTP/1.1 defines that request as having no body, and `curl -X PUT` sends an empty value so. |
| `+` in a query; the keys `.` and `..` | Standard behaviour of form encoding and of clients. Now in the manual. |
| `redis-cli --pipe` with `METER.MPUT`; ioredis's routing; a refusal after a library's resend | The server cannot change these. Now in the manual. |
| A lower sequence of a reset key was `SAVED`. | [Fixed](../gateways/false-superseded-in-pipeline.md). |
| A library or proxy repeats a reset or delete. | [Fixed](../versions/repeated-reset-erases-saved-writes.md). |
| A slot map of one node, with Jedis or from a node that is cut off | [Fixed](../gateways/one-node-slot-map-strands-client.md) in the server, for every client. |
| A refused `reset` is applied; four paused seeds | [Fixed](../versions/refused-delete-is-applied.md); [fixed](../client/connect-first-seed-down.md). |
| `locate` outlives a timeout below 1 s. | **Fixed** (`LifeCycleTest.locateEndsAtAShortDeadline`). |
| A large read got `OVERLOADED` with the JDK's TLS key limit lowered from 128 GiB to 1 MiB. | Not traced. |
| A scan page has two deadlines. | Real, and [unchanged](../versions/reset-outlives-deadline.md): one deadline would only fail more pages. |
| A round trip above 1 s | Real, and [unchanged](../client/connect-high-latency.md): TCP's handshake times out. |
| Held writes wait for a linger of 500 ms. | Unchanged. The linger is at most a tenth of the timeout, and no failure was seen. |
| Dead letters needed `errors.tolerance=all`. | [Fixed](../kafka/fast-dead-letter-fails-task.md): the sink has its own producer. |
| Old dead letters can expire at once. | Real, and unchanged, as in Connect's format. With a new timestamp, a dead letter that is sent again would undo a reset. Now in the manual. |
| A gap's records expire. | Real, and unchanged. The manual states the loss; the sink does not log it. |
| The sink's own replay after a reset | Each record's [timestamp](../kafka/crash-replay-undoes-reset.md) is checked, on every path. |
| A rewind after a restore that lacks a reset | Real: no cluster has that reset any more. The manual now says to repeat it. |
| Evicted records wait for one that stays refused, or for another full set after a ring change. | A tester showed [a bug with slow writes](../kafka/refused-records-never-replayed.md). While a set refuses records, the wait is intended, and the commit waits too. An earlier replay would fill the set again, and stop its overwrites. |
| A new topic partition without a leader pauses its whole task. | Connect's own rebalance waits for that partition's position too. The sink logs it, retries each second, and skips nothing. |
| `int64_header` takes 8 bytes of text that are not all digits. | Unchanged: any 8 bytes are a valid integer. |
| Several brokers and transactions | A later tester's two runs had three brokers and aborted transactions, and every final value matched its model. |
| Unclean elections, log truncation; Avro, standalone workers | [Fixed](../kafka/truncated-log-skips-records.md); a later tester's runs passed. |
| ACLs, expired certificates, a worker's heap, go-redis, rack maps | Not run. |
