# An aborted eviction quadruples the rejoin delay

Status: fixed.

**Found by** an independent tester (a model). The receiver of a `SLOW` node's first eviction was killed, and started again. The next attempt delayed the rejoin by 2 hours instead of 30 minutes.

**Cause.** The joint epoch replaced the node's `REJOIN` backoff by a longer one, and the abort kept that.

**Fix.** The joint epoch has both entries. The final epoch drops the earlier one, and an abort the later one.

**Test.** `EvictionTest.abortedEvictionAddsNoRejoinBackoff`. The tester's script shows 1,800 s.
