# A copy of a skipped member keeps the records of other homes

**Found by** an independent tester of the storage fixes (a model), on processes. An aborted removal had left records of other homes on a member.
The member was down during a recovery, and returned on a copy of its directory. A second recovery merged its records over later saved writes.

**Cause,** from reading. `Eligibility.hasMissedRecovery` admits the copy because its origin is a member. `PartitionDropper.dropSkippedRecords` drops nothing because the copy is no member.

**Open.** This is a gap of [an earlier fix](bug-skipped-member-undoes-drop.md). No fix has been attempted, for lack of time.

**Fix to try.** Let `dropSkippedRecords` use `Eligibility.findOrigin`, and keep the partitions of which the origin is an old home: they may be the last copy.
The drop must survive a restart and another change of the disk ID, although commits can be disabled outside the ring.

**Test.** `OpenBugsTest.copyOfASkippedMemberReplacesLaterWritesInARecovery` is expected to fail.
