# One `BUSY` node blocks the eviction of a dead node in its rack

Status: open.

**Found by** an independent tester (a model). Beside a node with an fsync of 400 ms, a dead node was not evicted, although a third node of the rack was `ALIVE` and nearly empty.

**Cause, by reading.** `Planner.begin` allocates over all remaining members, and rejects the plan if a receiver is not `ALIVE`. It never tries without that receiver.

**Test.** `OpenRingBugsTest.busyReceiverBlocksEviction`, expected to fail.
