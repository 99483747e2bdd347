# A second pull made a catch-up's progress jump

Status: fixed.

**Found by** a developer (a model), when the datagrams of the lease changed the simulator's random draws.

**Symptom.** The pending partitions of a catch-up fell from 3,409 to 1,560 in a second, and then at under half the earlier rate.

**Cause.** The estimate takes concurrent pulls as independent. But a second pull at once skips, by digests, what the first has fetched, so that part counted twice.

**Fix.** The second pull's progress is measured within what remained at its start.

**Test.** `CopyProgressTest.progressGrowsEvenlyAndTheEstimateIsNearTheRemainingTime` failed without it, and is unchanged.
