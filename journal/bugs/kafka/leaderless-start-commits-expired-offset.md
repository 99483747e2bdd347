# A start without a leader commits an expired offset

Status: fixed by [kafka-leader-epochs](../../decisions/kafka-leader-epochs.md).

**Found by** an independent tester of [the fix for leaderless partitions](filtered-leaderless-partition-pauses-task.md) (a model), which introduced it.
A partition had 10 stored and 990 filtered records, all expired. After a task restart without a leader, its committed offset went from 1000 to 10.
With `auto.offset.reset=none` the task failed with `OffsetOutOfRangeException`, also after another restart (2 of 2 runs, Kafka 4.3.1 and 3.9.1).
With `earliest` it ran, and the idle partition had a false lag of 990 (1 run). No data was lost.

**Cause.** `AssignedPartitions.seekToStartOffsets` omits the earliest-offset request without a leader, and starts after the last delivered record.
The next commit stores that offset. A later start sees no filtered records before the committed offset, and omits the request too.

**No fix was attempted.** The tester proposes to keep such a partition paused at its old committed offset, and to start it again once it has a leader.
That adds a state to the pause and commit logic, which could not be tested independently before the release. A revert would pause all partitions again.

**Test.** `SinkRebalanceTest.leaderlessStartCommitsAnExpiredOffset` is expected to fail; its control has a leader.
