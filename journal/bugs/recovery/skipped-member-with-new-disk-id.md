# A copy of a skipped member keeps the records of other homes

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

**Found by** an independent tester of the storage fixes (a model), on processes. An aborted removal had left records of other homes on a member.
The member was down during a recovery, and returned on a copy of its directory. A second recovery merged its records over later saved writes.

**Cause.** `Eligibility.hasMissedRecovery` admits the copy because its origin is a member. `PartitionDropper.dropSkippedRecords` drops nothing because the copy is no member.

**Fix.** [The drop of recovered partitions](skipped-member-adopted-recovery.md) applies to any disk. A copy keeps the partitions of its origin, which may be their last copy.
The drop and the ring are in one commit, so a node whose commits are disabled repeats both after a restart.
Below feature level 3, `superseded-partitions` stores the partitions and a log position, and no longer a disk ID.

**Tests.** `SkippedMemberTest.copyDoesNotReplaceLaterWritesInASecondRecovery` and `unloggedDropIsRepeatedUnderANewDiskId` fail without the fix.

**On processes.** Without the fix, 334 of 4,000 keys returned the earlier record. With it, none did in 3 of 3 runs and the control.
