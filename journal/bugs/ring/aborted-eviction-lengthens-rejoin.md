# An aborted eviction quadruples the rejoin delay

Status: open.

**Found by** an independent tester (a model). The receiver of a `SLOW` node's first eviction was killed, and started again. The next attempt delayed the rejoin by 2 hours instead of 30 minutes.

**Cause, by reading.** `Planner.delayRejoins` adds the backoff in the joint epoch, `RingChanges.abort` keeps it, and `BackoffPolicy.createBackoff` multiplies it by 4.

**Test.** `OpenRingBugsTest.abortedEvictionLengthensRejoin`, expected to fail.
