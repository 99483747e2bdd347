# One `BUSY` node blocks the eviction of a dead node in its rack

Status: fixed.

**Found by** an independent tester (a model). Beside a node with an fsync of 400 ms, a dead node was not evicted, although a third node of the rack was `ALIVE` and nearly empty.

**Cause.** `Planner` made one allocation, and rejected it for a single receiver.

**Fix.** It allocates again, and the rejected receivers keep exactly their partitions. See [the decision](../../decisions/eviction-invariant.md).

**Tests.** `EvictionTest.otherNodeReceivesThePartitionsInPlaceOfABusyOne`, and `secondAttemptAvoidsTheReceiverWhoseCopyHasStalled` for the same mistake after a stall.
In the tester's script, with a delay of 60 s, the eviction began after 61 s.
