# After two unclean leader elections, the sink skips records

Status: fixed, the rest by [kafka-leader-epochs](../../decisions/kafka-leader-epochs.md).

**Found by** a tester of [the truncation fix](truncated-log-skips-records.md) (a model). Leader A has offsets 0 to 199. B, which has 0 to 99, becomes the leader and gets 100 to 149, which the sink reads.
When A leads again, the sink continues at 150, and never stores A's records 100 to 149.

**Cause.** Kafka's consumer validates its position in one round. A answers for B's epoch with the end of its own earlier one, 200, which is beyond the position.

**Fix.** The offset's metadata has the end offsets of the last 16 epochs (`EpochHistory`). A partition starts at the last of them that the leader's log contains, or else at the log's start.
Before a commit, the task fetches each partition's leader epoch. If the log lacks the epoch of a record delivered since the last check, the partition starts again from its committed offset.
The admin client cannot ask for an epoch's end, so a second consumer seeks beyond it and reads the `LogTruncationException`.

**Rejected.** Seeking back when a record has a lower epoch misses a first log that ends at or before the position.

**Still open** for a running task if the lost epoch had only filtered or aborted records: [the fix for that replayed records after clean elections](clean-election-replays-stored-records.md).

**Cost.** Two more requests for each commit. The first commit after a leader became unreachable waits up to 5 s.

**Tests.** `SinkRebalanceTest.runningTaskRewindsAfterASecondUncleanElection`, `restartedTaskRewindsPastEveryLostEpoch` and the tests after them. With three brokers of Kafka 4.3.1, 50 of 210 records were missing before the fix, and none after it.
