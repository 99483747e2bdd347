# Reads of a retried write return either receive time

Status: open.

**Found by** a review of [the fix for silent listings](../feed/retried-write-makes-silence-flap.md). A write without a time reaches A and times out. Its retry reaches B and C 45 s later.
A read returns the earliest time of its two homes, so the time depends on the quorum. Version and value do not.

**Why no read of two homes is stable.** Let A have the time t1, and B t2.

1. If C has t2, an earlier read of B and C has returned t2. A read of A and B must then return t2.
2. If C has t1, an earlier read of A and C has returned t1. A read of A and B must then return t1.

The last read gets the same replies in both. The earlier one saw equal votes, so a write-back would have changed neither A nor B, unless every read wrote to all homes.
So a stable time needs all three homes, which fails beside a stopped one, or a second round of each write that agrees on it. A time from the router does not help, because a retry can come from another.

**Test.** `LifeCycleTest.readsOfARetriedWriteReturnEitherReceiveTime`.
