# A process that runs for 3 s a minute is never evicted

Status: open.

**Found by** an independent tester (a model). Such a node had 11 `DOWN` verdicts in 695 s, and stayed a home.

**Cause, by reading.** After each wake-up, the frozen node is `BUSY` for 30 s, and its gossiped record says that it votes. `EvictionPolicy.removeEndedImpairments` counts that as the 10 s of voting that restart the delay.

**Test.** `OpenRingBugsTest.briefWakeUpsPreventEviction`, expected to fail.
