# Time without writes counted toward `SLOW`

Status: fixed.

**Found by** an independent tester (a model). After stalls of 12 s and 2 s, with 13 s without writes between them, a node was `SLOW_CPU` for 9 s. The tester traced the failure of seed 160231 to this.

**Cause.** `SlownessDetector` added up to 15 s without writes to its score after any deficit, as if the load were periodic bursts.

**Fix.** That time counts only from the third burst with a deficit. Making it always neutral was rejected: a slow disk under bursts would take ten of them, or 150 s, instead of three.

**The same mistake elsewhere.** The first heartbeat after a long outage has the copies of all that time. They counted as a burst, and the steady load after it as idle time. A rate now uses the heartbeats' own interval.

**Tests.** `FalseVerdictTest.idleTimeBetweenTwoStallsMakesNoNodeSlow` fails without the fix. `SlownessDetectorTest` has the seed's windows.
The seed itself fails on 0.4.0, and passes there with this change applied. `VerdictChecker` alone does not object to that verdict; the seed's check of liveness does.
