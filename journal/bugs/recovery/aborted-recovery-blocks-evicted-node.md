# An evicted node refuses to start after an aborted recovery and a replacement

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

A regression of f0617974, fixed at feature level 3.

**Found by** an independent tester (a model), in 2 of 2 runs. Its control and the earlier build did not show it (1 run each).

**Symptom.** While a node is evicted, a forced recovery is aborted, and another node's disk is replaced.
The evicted node then exits with code 3: "took no part in a recovery". No data is lost, but its directory must be erased.

**Cause, by the tester's reading.** `Eligibility.hasUnmarkedRecovery` treats any later forced epoch, together with any replaced member, as a completed recovery of release 0.2.0.

**Fix.** That check is skipped if the stored ring has feature level 3, because release 0.2.0 cannot have ended a later recovery. Below that level, the needless exit remains, and loses nothing.

**Test.** `MissedRecoveryTest.evictedDiskRejoinsAfterAnAbortedRecoveryAndAReplacement` failed before the fix. The tester's script and its control each passed 3 of 3 runs.
