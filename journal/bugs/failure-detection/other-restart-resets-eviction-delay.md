# Restarting another node restarts a dead node's eviction delay

Status: fixed.

**Found by** an independent tester (a model). With three approved restarts of 3.5 s and a delay of 60 s, the eviction began after 200 s.

**Cause.** Any sample with too many impaired members restarted every delay. Also, only proposers kept the times, so a rolling restart of the three lost them.

**Fix.** A suspension pauses each member's sum. Every node keeps the sums, and takes the rank of a proposer that has restarted too recently. See [the decision](../../decisions/eviction-invariant.md).

**Test.** `EvictionTest.restartsOfOtherNodesOnlyPauseTheDelay`. In the tester's script, the eviction began after 63 s.
