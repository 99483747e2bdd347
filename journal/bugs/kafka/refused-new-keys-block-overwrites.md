# On full nodes, a few new meters stopped the sink for all meters

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. 15,000 refused readings of new meters kept 1,000 overwrites from being stored.

**Cause.** Refused records were retried without limit, and filled their replica set's share of the buffer for good.

**Fix.** A batch that still gets only `OVERLOADED` at the longest backoff leaves the heap, beyond a quarter of the set's share. Its offsets hold the commit. At least one record stays, and the
evicted offsets become a gap only when the set has no stalled record left. As ordinary gaps, their replay would fill the set again, and never reach later overwrites.

**Cost.** Once there is room, the range from the first to the last evicted record is read again. A burst of refused records still delays its set by about 3 s for each share of the buffer.

**Tests.** `SinkIsolationTest.refusedNewKeysStopNoOverwriteAndAreStoredOnceThereIsRoom`, `commitsNoEvictedRecordUnderRandomFaultsRewindsAndRingChanges`.

**Results.** The script and its control passed 3 of 3 runs each. The script also passed once on Kafka 3.6.2 with Java 17. The unit tests fail with the fix disabled.
