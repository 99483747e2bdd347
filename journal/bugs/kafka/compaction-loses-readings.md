# Compaction dropped newer readings and deletions

Status: fixed, except for what an earlier policy has removed.

**Found by** an independent tester (a model), on 0.4.0, whose manual said "Compaction is no loss". During a stop, the cleaner removed a newer reading that preceded a resend, and a deletion. The task committed the end offset.

**Cause.** Kafka keeps a key's last record, and Lumen its highest version. The sink accepted every gap above the log's start.

**Fix.** `CompactedTopics` reads `cleanup.policy` at each start and before each commit. With `compact`, or without the permission to read it, the task commits nothing, stores its buffer, and fails.
`lumen.skip.compacted=true` accepts the loss.

**Still open, for its cost.** What an earlier policy has removed is not reported. This entry first called that a limit, and an independent tester (a model) showed that it is none.
Only a `read_committed` consumer sees the same gap for markers and aborted records. A raw fetch has both, so any gap that remains in it proves compaction.
The check would fetch every gap again, which on a transactional topic is one for each transaction. It needs Kafka's internal fetch API, because no consumer delivers markers. It was not built or measured.
`SinkRebalanceTest.offsetsThatAnEarlierCompactionRemovedAreCommitted` shows it.

**Cost.** One more request for each commit, and the ACL `DescribeConfigs` on the topics.

**Tests.** `SinkRebalanceTest.topicThatMayBeCompactedFailsTheStartUnlessTheSettingAcceptsIt`, `runningTaskStoresItsBufferedRecordsAndThenFailsIfTheTopicBecomesCompacted`, `KafkaSinkIT.compactedTopicFailsTheTaskWithoutCommitting`, `SinkDeliveryModelTest`.
The tester's script waited for a first commit. Its adapted copy accepts a refusal that names `cleanup.policy` and commits nothing, and no longer accepts a warning.
