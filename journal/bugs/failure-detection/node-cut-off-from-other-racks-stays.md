# A node that reaches only its own rack is never evicted

Status: open.

**Found by** an independent tester (a model). It had no verdict in 660 s, and lacked the latest version of 150 of 150 sampled keys.

**Cause, by reading.** A peer of its rack, which shares no partition with it, satisfies `Observation.findVerdict` and `NetworkCheck.checkTcp`. `SlownessDetector` gets no window.

**Test.** `OpenRingBugsTest.nodeCutOffFromOtherRacksStays`, expected to fail.
