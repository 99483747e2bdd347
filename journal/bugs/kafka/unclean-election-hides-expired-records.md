# Records that expired after an unclean election were skipped silently

Status: fixed, with a limit.

**Found by** an independent tester (a model), by reading 0.4.0, and then shown on a real broker. An election reused offsets below the committed one, and those records expired before the task read them.

**Cause.** `BacklogFactory` checked for expiry before it truncated the epoch history.

**Fix.** It now checks afterwards. That order alone is not enough: Kafka's epoch cache begins at the log's start, so the leader reports that start for every earlier divergence. Such an answer counts as a loss from offset 0.
Filtered records and markers after the last delivered record have no epoch of their own, so an offset's history now also names the epoch of the last of them. The format is unchanged.
A first version named the current leader's epoch. Kafka removes an empty epoch, so a lost one could not be told from that, and two unclean elections hid the loss.

**Cost.** A log that diverges exactly at its start is reported without a loss. So, once, can be an offset of 0.4.0 that has only filtered records since an election, if its last delivered record has expired
([upgrade-reports-aborted-as-lost](upgrade-reports-aborted-as-lost.md)).

**Limits.** If the new log starts above the committed offset, the reported range omits the reused offsets; the model test found that, and the message now says so.
If it starts exactly there, no sink can know of a loss. Take a stopped task with the offset 150 in epoch 1, and two histories:

1. A clean election starts epoch 2 at offset 150. All records below 150 expire. Nothing is lost.
2. An unclean election truncates the log to 120. Epoch 2 gets 30 readings, and all records below 150 expire.

Kafka truncates its epoch cache to the log's start, so in both the broker has no record below 150, and only the entry "epoch 2 from 150". The committed metadata is equal too.
A task must therefore fail in both or in neither. The first is what every broker restart does to an idle partition, so it fails in neither.
`SinkRebalanceTest.expiryUpToTheCommittedOffsetHidesAnUncleanElection` runs both histories.

**Tests.** `SinkRebalanceTest.expiryOfTheRecordsOfAnUncleanElectionFailsTheTask`, `expiryAfterALostEpochOfOnlyFilteredRecordsFailsTheTask`, `expiryOfFilteredRecordsAfterCleanElectionsIsNoLoss`, `SinkDeliveryModelTest.skipsNoRecordAfterUncleanElections`.
