# A topic that was recreated with fewer partitions stalled the task

Status: fixed.

**Found by** an independent tester of the clients (a model). After a pause, the task stored nothing for at least 75 s.

**Cause.** The task asked for the earliest offset of a partition that no longer existed, and stayed paused without an answer. A paused consumer gets no error that would refresh its assignment.

**Fix.** A partition that does not exist starts at offset 0 without that request, as those of a deleted topic did. Nothing is committed until the rebalance has removed it:
in a first attempt, Connect retried that partition's commit in the rebalance, and the task still stalled.

A partition [without a leader](filtered-leaderless-partition-pauses-task.md) now starts in the same way.

**Test.** `SinkRebalanceTest.partitionThatARecreatedTopicLacksStopsNoOther`.
