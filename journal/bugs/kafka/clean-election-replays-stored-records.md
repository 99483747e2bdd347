# A graceful broker restart replayed stored records

Status: superseded by [kafka-leader-epochs](../../decisions/kafka-leader-epochs.md).

**Found by** an independent tester of [the fix for two unclean elections](second-election-skips-records.md) (a model); no release had it. After a restart of the leader and its reelection,
the sink repeated a dead letter, and a record with a timestamp in the future undid a reset.

**Cause.** A commit required the epoch of every leader since the last check in the log. Kafka removes an epoch without records, so two clean elections looked like a divergence.
A partition that had started without a leader was always read again, too.

**Fix.** Only the epochs of delivered records must be in the log. Records of a single epoch are committed without a leader's answer, because the next start validates that epoch.

**Cost.** A running task misses a lost epoch whose records were all filtered or aborted (`runningTaskMissesALostEpochOfOnlyFilteredRecords`, expected to fail). The log does not distinguish it from an empty epoch.
Treating a gap in the delivered offsets as evidence would keep the replay for every topic with transactions or a filter. The epoch of the consumer's position would decide it, but is private; that was not tried.

**Tests.** `SinkRebalanceTest.cleanElectionsWithAnEmptyEpochCauseNoSeek` and the two tests after it failed before.
