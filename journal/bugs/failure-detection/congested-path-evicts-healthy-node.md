# One congested path evicts a healthy node as `SLOW_DISK`

Status: open.

**Found by** an independent tester (a model). Every disk had an fsync of 60 ms. With one path limited to 1 Mbit/s, its receiver was evicted for 30 minutes.

**Cause, by reading.** `SlownessDetector.Evidence.pointsToNetwork` is false from a mean commit age of 10 ms, so no probe starts, and a disk's ordinary latency counts as the cause.

**Test.** `OpenVerdictBugsTest.congestedPathMakesAHealthyNodeSlow`, expected to fail.
