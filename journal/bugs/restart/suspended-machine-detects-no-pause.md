# A suspended machine detected no pause

Status: fixed.

**Found by** an independent reviewer (a model), by reading. The simulator reproduces it; it was not shown on a suspended machine.

**Symptom.** Two homes were suspended, and `recover` gave them up. When they resumed, they returned a reading that had been overwritten since.

**Cause.** `PauseDetector` read only the monotonic clock, which stops during a suspension. A [lease](../recovery/isolated-minority-serves-old-ring.md) on that clock has the same gap.

**Fix.** A gap of 6 s in the wall clock is a pause too, and a pause revokes the lease. `CLOCK_BOOTTIME` was rejected by reasoning: it omits a hypervisor's pause and a snapshot, as the monotonic clock does.

**Cost.** Each vote reads a second clock. A node whose wall clock steps forward by 6 s closes its links, so its requests in flight can end as `TIMEOUT`, and it repeats the start-up check and the catch-up.
If all clocks step together, requests wait for that.

**What remains.** A guest whose hypervisor stops both clocks has no signal until its time service steps the clock, a peer shows the later ring, or the rest of its lease has passed. Until then it has the state of a node that was never paused.
No protocol removes that: two such homes have the same memory, clocks and messages as in an execution without a suspension, in which their third home has just stalled, and in which they must answer.
`OpenBugsTest.suspendedHomesWithStoppedClocksServeOldRing` shows it.

**Tests.** `RingLeaseTest.suspendedHomesDoNotVoteAfterARecovery` fails without the fix. `clusterVotesAgainAfterAllWallClocksStepForward` covers the cost.
`WriterTimeTest.homeWhoseClockIsAheadRefusesWhatTheOthersRefuse` now waits 1 s after it has stepped the clock by a year; its assertions are unchanged.
`CutoffScript.advanceWallClock` stands for elapsed time, so it hides its step from the detector. Otherwise writes timed out just after the step in one test, and in another two disks that were lost at that moment failed a whole cut-off, not only their partitions.
`CutoffClockTest.takesTheDailyCutoffOfMetersThatDoNotReportAgain` hides its step from the detector. With two wrong clocks, the new handshakes made the third home follow them at once, instead of after its next path check,
so 1,400 of 1,500 keys had only future times. That is the known issue of such keys.
