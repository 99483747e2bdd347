# After a log truncation, a restarted sink skipped records

Status: fixed, the rest by [kafka-leader-epochs](../../decisions/kafka-leader-epochs.md).

**Found by** an independent tester of the connectors (a model). After an unclean leader election while the connector was stopped, 100 of 150 new readings were skipped, and their offsets committed.

**Cause.** A truncated log reuses offsets. Kafka's consumer detects that by the leader epoch of its position, but Connect neither commits an epoch nor seeks with one. The sink's replays lost it too.

**Fix.** The cursor keeps the epoch of the highest delivered record, and the offset's metadata stores it. Every seek goes through `AssignedPartitions.requestSeek`: Connect seeks during one paused poll,
and the sink then repeats the seek with the epoch. A replay that meets a later epoch at an old offset treats its records as new.

**Rejected.** The offset's own epoch field would make Connect's `position` call in a rebalance wait for the leader. Seeking without Connect would leave its consumed offset beyond a dropped poll.

**Limits.** An offset that an operator or 0.2.0 set has no epoch. A broker that loses its unflushed tail and keeps its epoch is invisible to every consumer.

**Cost.** Each seek pauses the task for one poll of 5 ms.

**Tests.** `SinkRebalanceTest.restartedTaskContinuesWhereTheLogWasTruncated` and `SinkIsolationTest.skipsNoRecordOfALogThatIsTruncatedDuringReplays` fail with the fix disabled. The script and its control passed 3 of 3 runs each.

## Two regressions of this fix

A tester of the fix (a model) found both. Each test failed before its fix, and each script passed afterwards.

| Bug | Cause | Fix | Test in `SinkRebalanceTest` |
|---|---|---|---|
| `recreated-topic-keeps-old-epoch`: the partition was never read again | A replay used the deleted topic's epoch. The developer had dismissed that as too rare. | The topic ID is fetched before each seek with an epoch. | `recreatedTopicGetsNoSeekWithTheOldEpoch` |
| `filtered-records-cause-false-truncation`: a task with `auto.offset.reset=none` failed | The committed offset counts filtered records, which may have a later epoch. | The metadata has the end of the epoch's records, and a task starts there. | `restartedTaskValidatesNoOffsetBeyondItsLastRecord` |
