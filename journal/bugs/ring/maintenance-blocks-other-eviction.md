# A node that is stopped for maintenance blocks evictions in its rack

Status: open.

**Found by** an independent tester (a model). Among 42 nodes, a dead one was not evicted, although twelve nodes of its rack were `ALIVE`.

**Cause, by reading.** As for [a `BUSY` receiver](busy-receiver-blocks-eviction.md). The allocation is deterministic, so every retry chooses the stopped node.

**Test.** `OpenRingBugsTest.maintenanceBlocksOtherEviction`, expected to fail.
