# A node that is stopped for maintenance blocks evictions in its rack

Status: fixed.

**Found by** an independent tester (a model). Among 42 nodes, a dead one was not evicted, although twelve nodes of its rack were `ALIVE`.

**Cause.** `Planner` made one allocation, and rejected it for a single receiver.

**Fix.** It allocates again, and the rejected receivers keep exactly their partitions. See [the decision](../../decisions/eviction-invariant.md).
A member in maintenance also no longer counts toward the limit on evictions, which below 40 nodes it used up.

**Test.** `EvictionTest.nodeThatIsStoppedForMaintenanceDelaysNoOtherEviction`, with 9 and 42 nodes. In the tester's script, with a delay of 60 s, the eviction began after 64 s.
