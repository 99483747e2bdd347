# A Java client's concurrent writes overtook each other

Status: fixed.

**Found by** the [independent check](../../measurements/independent-check.md) (a model): increasing sequences of one client got `SUPERSEDED` with no fault.
[The first fix](../gateways/false-superseded-in-pipeline.md) left the Java client out, because ordering all its calls failed 6 cases of `OverloadTest`.

| Cause | Fix |
|---|---|
| A client's router ordered only the records of one request. | It orders all, as a node's does. That needs no reads under overload, since [a saved write covers the held ones](../overload/repeated-keys-overload-burst.md). |
| Calls went to the I/O threads in turn, and each has its own router. | `KeyAffinity` keeps a key on one thread while it has unanswered writes. A call with keys of several threads is divided. |
| A later call passed the unsent parts of a split batch. | `UnstartedParts` makes it wait for the parts that have one of its keys. Other calls still pass. |
| `maxPendingBytes` counted no chain. | A record whose hash slot has another unanswered write counts 128 bytes more. By estimate, chains then take at most about twice the limit. |

**Options that lost.**

| Option | Result |
|---|---|
| Queue released writes chain by chain | Each frame then had a part of many requests. With 200 clients at ten times the capacity of 40,000 writes/s, the first 3 s had 35,200 to 35,766 in six seeds, and `OverloadTest` requires 36,000. Queued by request, three seeds had 38,333 to 38,666; with no ordering, six had 37,316 to 37,633. |
| A fixed thread for each key | By reasoning: a change of the thread count would have to wait for every call in flight, also for a stalled replica set. |
| Send rising writes at once, and correct `SUPERSEDED` afterwards | By reasoning: that misses another writer's acknowledged version. |
| Block the caller behind a split batch | By reasoning: a callback cannot block, and would get `OVERLOADED`. |

**Cost.** In two alternating runs of `lumen demo` at a load average of 70 to 93 on 32 cores, the median write took 17.4 and 18.6 ms, against 14.3 and 12.0 ms
on an earlier commit, which also lacks other fixes. Peak throughput was not measured. The simulation of 200 overloaded clients takes about 1.7 times as long.

- An overlapping write takes up to two more round trips, as in RESP. A client has 320 KiB more, and hashes each key twice more.
- With several I/O threads, most batches are divided and copied. A huge batch holds nearly all 65,536 hash slots, so later writes share its thread.
- Slots collide, so by calculation the default limit holds about 113,000 distinct records of 230 bytes instead of 146,000.
- A write during a split batch makes the I/O thread index the unsent keys, at 24 to 48 bytes each, which no limit counts.
- A write that waits behind a split batch can take two timeouts, as one that waits under backpressure can.

**Not ordered.** Reads, `delete(key)` and `reset`. By reading, neither is a deletion that waits for a refresh of the feature level, at the end of an upgrade from 0.1.0.

**Tests.** `WriteOrderTest.concurrentRequestsOfAJavaClientAreOrdered` replaces the expected failure, with two more triggers. `KeyAffinityTest` and `BatchSplitterTest` cover
the two new classes, and `JavaClientIT.overlappingCallsGetTheirOutcomesInOrder` both together.

Three testers' checks passed once each: the sequential model of RESP pipelines, the Kafka model with 182,700 records and 294 resets, and the forbidden batches.
`LoadCommandsIT`'s demo got `OVERLOADED` once, at a load average near 150. It passed later on the same commit, as did both runs above.
