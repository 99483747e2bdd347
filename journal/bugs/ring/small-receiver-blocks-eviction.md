# One small node blocks an eviction

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). A rack had nodes of 24, 256 and 256 MB, and 50 MB of records. A large one died and was not evicted,
because the small one lacked the memory for half of the rack's partitions. Release 0.2.0 does the same.

**Cause.** `Planner` made one allocation, and rejected it for a single receiver.

**Fix.** It allocates again, and the rejected receivers keep exactly their partitions. See [the decision](../../decisions/eviction-invariant.md).

An earlier analysis had rejected this, because each later change would restore the load bound, and be blocked by the small node. Those changes now omit it in the same way.

**Test.** `StalledChangeTest.largeNodeReceivesThePartitionsInPlaceOfASmallOne`, which also joins a node in another rack afterwards.
