# A join without any delete rewrites the logs

Status: fixed.

**Found by** an independent tester of the last fixes (a model). It is the cost of [erasing after a change of homes](missed-delete-not-erased-after-removal.md), which was kept, because a deleted value otherwise stayed on disk.

**Cause.** A new home reports no earlier delete, so every home of a changed replica set erases, at about the same time, and paces that only by its deadline.

With 150 MB on three throttled disks and one run for each rate, the median write rose from under 0.06 s to 0.8 s at 1.2 MB/s, 1.4 s at 0.7 MB/s and 2.6 s at 0.4 MB/s. No write failed. Staggering the racks was not tried.

**Fix.** The erasure [waits for a delete](../../decisions/deferred-erasure.md).

**Test.** `ErasureTest.formerHomeErasesOnlyOnceAKeyIsDeleted`.
