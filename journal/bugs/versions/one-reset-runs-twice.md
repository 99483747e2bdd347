# One reset ran twice, and erased the new meter's reading

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of the core (a model), first with its history checker under load, and then with a script. The reply of a completed reset was lost, the new meter saved
a sequence above the old one, and `lumen reset` reset the key again. Only the unreleased seals had this bug.

**Cause.** The next home reported the key's present version. A higher sequence in the next generation is also what a cancellation leaves, and `resetCurrent` starts again after one.
For the same reason, a reset that names its version could report an error although it had been applied.

**Fix.** After such a reply, `RecordLifeCycle.verifyCancellation` reads the key. The same reset ID as before proves a cancellation. An exact reset time from at most one timeout before the call proves a reset.
An import can have left any other ID, so the outcome is then `TIMEOUT`. The tester's remedy, any other ID, would have answered `SAVED` for a reading that such an import kept.

**Places checked.** Both forms of the reset use it. A restore answers `TIMEOUT` there and plans again from a read, and `writeDeletion` already compared the IDs. **Cost:** one more read after such a reply.

**Test.** `ResetSealTest.resetWithALostReplyKeepsTheNextHigherSequence`, for both forms.
Both cases failed before the fix. The tester's scripts for both forms (`one-reset-runs-twice`, `applied-reset-reported-as-refused`) and their controls each passed 3 of 3 runs.
