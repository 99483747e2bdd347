# The first records of a recreated topic were skipped

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. A topic was recreated while the task was paused. Its first 300 records were committed and not stored.

**Cause.** The consumer keeps its position by topic name, and a paused partition sends no fetch that reveals the deletion.

**Fix.** Each backlog has its topic's ID, and each commit first fetches the IDs. A changed ID restarts the partition, and nothing is committed if the
brokers do not answer. A topic can still be recreated between that check and the commit, so the offset's metadata names the ID too, and an offset of
another ID is void. A commit has all assigned partitions or none, because Connect adds its last offset for an omitted one.

**Cost.** One metadata request for each commit, which can block the task for 10 s. The skipped records are stored up to one commit interval late.

**Tests.** `SinkRebalanceTest.recreatedTopicIsReadFromItsStartAlthoughTheOldOffsetWasCommittedToIt`, `commitsNothingUnlessTheTopicIdIsConfirmed`; `KafkaSinkIT.readsARecreatedTopicFromItsStart`.

**Results.** The script and its control passed 3 of 3 runs each. The script also passed once on Kafka 3.6.2 with Java 17. `outage` passed 3 of 3. The first unit test fails without the comparison of IDs.
