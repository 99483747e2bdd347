# A copy of a skipped member rejoins after its eviction with the records of other homes

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

**Found by** an independent tester of the storage fixes (a model), on processes. An aborted removal had left records of other homes on a member.
The member was down during a recovery, and started on a copy of its directory during its eviction. After it rejoined, 252 of 4,000 keys returned records from before the recovery.

**Cause.** `Eligibility.hasMissedRecovery` admits the copy because its `EVICTING` origin is a member, and the adopted epoch hides the recovery from later checks. `CopyChecker` relies on `Eligibility`.

**Fix.** The copy [drops the recovered partitions](skipped-member-with-new-disk-id.md) when it adopts that epoch.
Refusing the copy would also exclude the partitions of its origin, which a recovery may need.

**Test.** `SkippedMemberTest.copyThatStartsDuringTheEvictionOfItsOriginDropsTheRecords` fails without the fix. It replaces the tester's script.

**On processes.** Without the fix, 157 of 4,000 keys returned the earlier record. With it, none did in 3 of 3 runs and the control.
