# On Connect 3, a converter's retriable error dropped records

Status: fixed.

**Found by** an independent tester of the clients (a model), on Kafka 3.6 to 3.9. While a schema registry was down, 50 of 300 records were dropped, and their offsets committed.

**Cause.** Before Kafka 4, Connect treats a record whose converter or transformation throws `RetriableException` as filtered, even with `errors.tolerance=none`.

**Fix.** Connect does count that failure. The sink asks its `RetryWithToleranceOperator` before each poll's records and each commit, and then fails and commits nothing.

**Cost.** One more field and one method of Connect's runtime that the sink depends on.

**Test.** `SinkRebalanceTest.recordThatConnectDroppedAfterAFailedConversionFailsTheTaskAndIsNotCommitted`.
