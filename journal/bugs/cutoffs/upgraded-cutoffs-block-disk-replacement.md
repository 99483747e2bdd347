# After an upgrade, kept cut-offs above the heap quota block every disk replacement

Status: fixed, except for cut-offs that take over half of the heap.

**Found by** an independent tester (a model), on processes. It is a regression of the [smaller heap quota](../disk/all-limits-together-exhaust-heap.md).

**Symptom.** Three small nodes of 0.4.0 with 15 closed cut-offs were upgraded. The copy to a replaced disk then stalled and was aborted, and no message named the cause.

**Cause.** A replay ignores the quota, so the old homes kept 57 MB of indexes. The new home's copy had to fit the quota of 43 MiB.

**Fix.** A ring change's copy of closed cut-offs has its own limit of half the heap, which was the earlier quota. A new home that lacks capacity logs it.

**Cost.** Such a new home has as little heap for requests as the old ones, until cut-offs are dropped.

**What remains.** 0.4.0 has no quota, so its homes can hold more: from about 26 cut-offs with the small profile. Without any limit, a removal could exhaust the heap of a member that gains partitions.

**Tests.** `CutoffHeapTest.replacementCopiesClosedCutoffsAboveTheHeapQuota` fails without the fix. `replacementStallsOnClosedCutoffsAboveTheHeapLimitOfARingChange` is expected to fail.
