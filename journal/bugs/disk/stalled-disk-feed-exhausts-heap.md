# Feed consumers exhausted the heap of a node whose disk stalled

Status: fixed.

**Found by** an independent tester (a model). With 40 consumers that each read one feeder, a node in 512 MiB ended with `OutOfMemoryError` within 40 s of a disk stall.

**Cause.** A reply that waits for a commit was charged by its size. A listing with a pattern uses about 1% of its buffer. The limit was 64 MiB for any heap.

**Fix.** `Committer` takes the sink, reduces its capacity to at most twice its size, and charges that capacity. The limit is an eighth of the heap, up to 64 MiB. The waiting replies of `ChangeLister` and `SilentLister` no longer retain their listings.

**Test.** `MemoryQuotaTest.repliesThatWaitForAStalledDiskRetainAtMostTheirQuota`. The tester's script exits with 0, with about 30 MB of heap in use at the end of the stall.

**Cost.** One copy of a sparse reply, if it has to wait. A node with less than 512 MiB of heap refuses requests earlier in a stall.

**Rejected on paper.** Charging the capacity alone: a few such replies would reach the limit within one ordinary commit, and the node would refuse writes.
