# A full disk refused overwrites after a change to the default profile

Status: fixed.

**Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs. 0.2.0 does the same.

**Cause.** A start [reduced only the commit buffer](larger-buffer-blocks-full-disk.md), but the cleaning reserve also grows with the minimum and the maximum segment size.

**Fix.** A full disk whose segments are no larger than the small profile's first takes that profile's sizes (`SegmentPool.fitConfig`). Two other places assumed the planned size:

- A start allocated segments of 8 MiB, and one of those raises the reserve by more than it adds. It now allocates no larger ones than exist.
- The replay's checkpoints were 2 MiB apart, so freeing one small segment could need more than the reserve. They are now as close as the small profile's, up to 16,384 of them.

**Cost.** The smaller sizes stay until the next start. The first start after the change allocates many small segments.

**Test.** `CapacityTest.fullDiskTakesOverwritesAfterAChangeToTheDefaultProfile` fails without the fix. It also passed once with volumes of 100 and 500 MiB. The process test and its control each passed 3 of 3 runs.
