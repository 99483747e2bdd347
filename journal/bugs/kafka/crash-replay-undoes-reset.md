# A Kafka replay undid a reset

Status: superseded by [kafka-generations](../../decisions/kafka-generations.md).

The comparison below caused another bug, and [a stored reset time](sink-drops-newer-reading-of-reset-key.md) has replaced it.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. After a reset, a worker's crash replayed the old meter's sequence 9000 over the new meter's 1, and blocked the meter.

**Cause.** A record has no generation, so `Restamper` gave a replayed one the key's present generation.

**Fix.** The sink attaches each record's timestamp, which stays in the client. For a reset key, `Restamper` answers `SUPERSEDED` to a record that would win by its
sequence, but is older than the stored version. It stores any other with its timestamp as the receive time, or a lagging sink would drop its next one.
A slow clock looks like a replay, so such a record is counted, and goes to the dead letter topic if there is one. This covers a crash, a rebalance,
a rewind and the sink's replay of gaps.

Times have whole seconds, and a script can produce, reset and produce within one. `lumen reset` therefore waits for the next second. The first
build failed on a real worker, because the sink named a class that the client's jar relocates.

**What remains.** The old meter's 9000 and a new meter's 9000 differ only in time, so no fix is independent of clocks. A reset through Java, RESP or HTTP in the
second of the old meter's last record is undone by a replay that comes before any reading of a later second. A writer that repeats an old
reading by itself, and an import of a plain file, have no timestamp, and still count as new.

**Cost.** `lumen reset` takes up to 1 s longer. For reset keys, the producer's clock sets the receive time. If the sink lags at its upgrade, its backlog for such keys can be taken for old until it has caught up.

**Tests.** `WriteTimestampTest`, `KafkaSinkIT.replayDoesNotUndoAReset`, and the command's wait in `LifeCycleIT`.

**Results.** The script and its control passed 3 of 3 runs each. The script also passed once on Kafka 3.6.2 with Java 17. The first case of `WriteTimestampTest` fails with the fix disabled.
