# One small node blocks an eviction

Status: open.

**Found by** an independent tester of the operator's tools (a model). A rack had nodes of 24, 256 and 256 MB, and 50 MB of records. A large one died and was not evicted,
because the small one lacked the memory for half of the rack's partitions. Release 0.2.0 does the same.

**Cause.** `TokenAllocator` knows no capacities, and `Planner` tries no second allocation.

**Why it stays open.** This is an argument from the code; no fix was built. Giving the dead node's partitions to the large one puts it at 4/3 of the mean, above `MAX_LOAD_RATIO`.
Each later join, removal or eviction, in any rack, restores that bound, and so would be blocked by the small node. That is worse than one blocked eviction.
A fix needs weights in the ring, and a new allocator and bounds. Evicting the small node too would remove a healthy machine that rejoins at once.

The log and `remove` name the node and the remedy. The manual now says that shares are even.

**Test.** `StalledChangeTest.smallReceiverBlocksEvictionUntilItGetsMemory` shows the blocked eviction, and that it proceeds once the node has the memory.
