# An applied delete got the error that means "nothing changes"

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of the core (a model), with its history checker and then a script. The replies to a RESP delete were lost, others read its tombstone, and the key was reset. The delete then got `ERR`.

**Cause.** Its next attempt met the new generation, and `RecordLifeCycle` judged it like a delete that had never been sent.

**Fix.** If the key was reset during the call, the outcome is `TIMEOUT`, by the comparison that a pending write uses. A retry gets the error. A read before every delete would also do, but would let later commands of a pipeline overtake it.

**Test.** `ResetSealTest.deleteThatWasAppliedBeforeAResetIsNotRefused`.
Each case failed before the fix. The tester's script and its control each passed 3 of 3 runs.
