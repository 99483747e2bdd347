# A copy of a skipped member rejoins after its eviction with the records of other homes

**Found by** an independent tester of the storage fixes (a model), on processes. An aborted removal had left records of other homes on a member.
The member was down during a recovery, and started on a copy of its directory during its eviction. After it rejoined, 252 of 4,000 keys returned records from before the recovery.

**Cause,** from reading. `Eligibility.hasMissedRecovery` admits the copy because its `EVICTING` origin is a member, and the adopted epoch hides the recovery from later checks. `CopyChecker` relies on `Eligibility`.

**Open.** This is a gap of [an earlier fix](bug-skipped-member-undoes-drop.md). No fix has been attempted, for lack of time.

**Fix to try.** That of [the copy in a second recovery](bug-skipped-member-with-new-disk-id.md). Refusing the copy would also exclude the partitions of its origin, which a recovery may need.

**Test.** `ring/skipped-copy-rejoins-after-eviction`, the tester's script. A simulator test of these steps did not show the bug with seeds 1 to 10.
