# A process that runs for 3 s a minute is never evicted

Status: fixed.

**Found by** an independent tester (a model). Such a node had 11 `DOWN` verdicts in 695 s, and stayed a home.

**Cause.** Until its next verdict, a frozen node's gossiped record says that it votes. `EvictionPolicy` counted those 30 s as the 10 s of voting that restart the delay.

**Fix.** The next verdict's detection time is deducted from the voting time. An evicted run must also be back for 10 s before it rejoins, or it would rejoin at each wake-up. See [the decision](../../decisions/eviction-invariant.md).

**Test.** `EvictionTest.processThatRunsFor3SecondsAMinuteIsEvictedUntilItKeepsRunning`. In the tester's script, with a delay of 60 s, the eviction began after 94 s.
