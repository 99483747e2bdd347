# An offset of 0.4.0 can fail the upgraded task with a false report of lost readings

Status: open.

**Found by** an independent tester (a model), in the fix of [unclean-election-hides-expired-records](unclean-election-hides-expired-records.md).
After a clean broker restart, a partition had only aborted records, 10 to 13, and its log started at 12. The upgraded task reported the offsets up to 11 as lost.

**Cause.** 0.4.0 recorded no epoch for undelivered offsets: its metadata is `epochs=0:10 next=14`. The leader answers that epoch 0 ends at the log's start, 12, which is below `next`.

**Why it is not fixed.** Suppose that 10 to 13 were aborted in epoch 0, that an unclean election truncated the log to 10 while the task was stopped, and that new readings at 10 and 11 expired.
The metadata, the log's start and the epochs are then the same, and two readings are lost. A task must fail in both histories, or in neither.

**Why the change stays.** Trusting the offsets of 0.4.0 would lose those readings silently. The false report loses nothing, ends with one rewind, and cannot recur once this release has committed the partition with its own epochs.

**Test.** `SinkRebalanceTest.offsetOfThePreviousReleaseReportsExpiredAbortedRecordsAfterACleanElection` asserts the bug. The tester's script still exits with 1.
