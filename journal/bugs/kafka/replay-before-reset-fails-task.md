# A replay from before a reset failed the sink task

Status: superseded by [kafka-generations](../../decisions/kafka-generations.md).

**Found by** an independent tester of the reset and Kafka fixes (a model). After a rewind, the old meter's sequence 3 met the new meter's 3 and got
`CONFLICT`. Without a dead letter topic the task failed, also after a restart.

**Cause.** `Restamper` checked the timestamp only for a higher sequence.

**Fix.** It checks it for a conflict too, against [the stored reset time](sink-drops-newer-reading-of-reset-key.md). A conflict between two
records from after the reset is still one.

**Test.** `WriteTimestampTest.equalSequenceIsAConflictOnlyIfTheRecordFollowsTheReset`. The runs of that entry had this case, with a dead letter topic:
it received a `CONFLICT` on 320f73b, and none in 3 of 3 runs with the fix.

An independent connectors tester (a model) found it too, with a killed worker and no dead letter topic. Its script `replay-after-reset-fails-task` passed one run on 7e6fdf7, and another, with one of the control, after [the fixes of imports](../backup/import-drops-higher-row.md).
