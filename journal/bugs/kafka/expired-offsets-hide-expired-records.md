# With Kafka's default retentions, a stopped connector lost expired records silently

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. A stopped group's offsets expire before its unread records. The resumed task skipped 1,000 readings, and committed the end offset.

**Cause.** `BacklogFactory` took a missing offset, and an operator's, as "whatever the log retains".

**Fix.** That exception is deleted. A missing offset is 0, and a log that starts above any offset is a reported loss. So an operator's offset gives up only the records below it, not those that expire afterwards.
The operator continues with `kafka-consumer-groups.sh --reset-offsets --to-earliest`. `lumen.skip.expired=true` still accepts every expiry, with a warning.

**Rejected.** A mark in Lumen that proves a connector new: it would be a key among the meters, and a restore would roll it back.

**Cost.** A new connector, or one whose offsets were deleted, fails on a topic with expired records until its offsets are set. The reported range then begins at 0.

**Tests.** `SinkRebalanceTest.expiryOfTheGroupsOffsetsHidesNoExpiredRecord`, `missingOrOperatorsOffsetBelowTheLogStartFailsTheTask`, which replaces the test of the opposite, and `SinkDeliveryModelTest`.
