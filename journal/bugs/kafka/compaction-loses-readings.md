# Compaction dropped newer readings and deletions

Status: fixed, except for what an earlier policy has removed.

**Found by** an independent tester (a model), on 0.4.0, whose manual said "Compaction is no loss". During a stop, the cleaner removed a newer reading that preceded a resend, and a deletion. The task committed the end offset.

**Cause.** Kafka keeps a key's last record, and Lumen its highest version. The sink accepted every gap above the log's start.

**Fix.** `CompactedTopics` reads `cleanup.policy` at each start and before each commit. With `compact`, or without the permission to read it, the task commits nothing, stores its buffer, and fails.
`lumen.skip.compacted=true` accepts the loss.

**Still open.** What an earlier policy has removed is not reported. This entry first called that a limit, and an independent tester (a model) showed that it is none.
Only a `read_committed` consumer sees the same gap for markers and aborted records. A raw fetch has both, so any gap that remains in it proves compaction.
The check would fetch every gap again, which on a transactional topic is one for each transaction. It needs Kafka's internal fetch API, because no consumer delivers markers.
`SinkRebalanceTest.offsetsThatAnEarlierCompactionRemovedAreCommitted` shows the bug.

**A failed attempt** used only the public API (`lumen-experiments/patches/kafka-compaction-probe.patch`). A `read_uncommitted` consumer with `max.partition.fetch.bytes=1` gets one batch in each poll,
and a marker advances its position by one offset without a record. Any other advance without records proves compaction. On a real broker of Kafka 4.3, once, on a busy machine:

| Topic | Result |
|---|---|
| 500 transactions, a tenth of them aborted, and no compaction | No false report, but 1.2 s: about 400 transactions each second |
| One producer's second record of a key has removed its first | Found |
| **A second producer's resend has removed the first producer's last record** | **Missed** |

The cleaner keeps a producer's last batch as an empty one, which looks exactly like a marker. A resend after a producer's restart is the case of this report, so the probe was not shipped.
A fetch with Kafka's internal client would see the difference. That API has no compatibility between the workers' versions, and was not tried.

**Cost.** One more request for each commit, and the ACL `DescribeConfigs` on the topics.

**Tests.** `SinkRebalanceTest.topicThatMayBeCompactedFailsTheStartUnlessTheSettingAcceptsIt`, `runningTaskStoresItsBufferedRecordsAndThenFailsIfTheTopicBecomesCompacted`, `KafkaSinkIT.compactedTopicFailsTheTaskWithoutCommitting`, `SinkDeliveryModelTest`.
The tester's script waited for a first commit. Its adapted copy accepts a refusal that names `cleanup.policy` and commits nothing, and no longer accepts a warning.
