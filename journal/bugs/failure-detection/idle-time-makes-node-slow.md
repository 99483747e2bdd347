# Time without writes counts toward `SLOW`

Status: open.

**Found by** an independent tester (a model). After stalls of 12 s and 2 s, with 13 s without writes between them, a node was `SLOW_CPU` for 9 s. The tester traced the failure of seed 160231 to this.

**Cause, by reading.** `SlownessDetector.recordWindow` adds up to 15 s of windows for which `isBetweenBursts` holds to the score, after any deficit.

**Test.** `OpenVerdictBugsTest.idleTimeMakesANodeSlow`, expected to fail.
