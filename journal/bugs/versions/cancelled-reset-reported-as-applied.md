# A reset that an import had cancelled was answered `OK`

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of [the fix for a repeated reset](one-reset-runs-twice.md) (a model), in 47 of 47 cancellations. That fix caused it; no release has it.

**Cause.** The fix took any other exact reset time of the last 7 days for proof of a reset. It overlooked that an import replaces a provisional time with the exact one, within a generation.

**Fix.** The exact time of the earlier provisional one now counts as the same reset. Any other proves a reset only if it is from at most one timeout before the call.
A first attempt accepted only times from during the call, and so gave `TIMEOUT` to the later of two concurrent resets, which `concurrentResetsWritesAndReadsOfOneKeyAllSucceed` showed. If the clocks differ, an applied reset whose reply was lost can therefore end as `TIMEOUT`.

**Test.** `ResetSealTest.resetThatAnImportCancelsIsNotSaved`.
It failed before the fix. The tester's script and its control each passed 3 of 3 runs.
