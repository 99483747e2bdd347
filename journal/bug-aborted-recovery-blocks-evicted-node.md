# An evicted node refuses to start after an aborted recovery and a replacement

**Status.** Open, a regression of f0617974. No fix was attempted, and it has no expected-to-fail test yet.

**Found by** an independent tester (a model), in 2 of 2 runs. Its control and the earlier build did not show it (1 run each).

**Symptom.** While a node is evicted, a forced recovery is aborted, and another node's disk is replaced.
The evicted node then exits with code 3: "took no part in a recovery". No data is lost, but its directory must be erased.

**Cause, by the tester's reading.** `Eligibility.hasUnmarkedRecovery` treats any later forced epoch, together with any replaced member, as a completed recovery of release 0.2.0.

**Proposed fix.** Skip that check if the stored ring has feature level 3, because release 0.2.0 cannot have ended a later recovery.
