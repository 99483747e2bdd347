# Accepted cut-offs exhausted the heap of small nodes

Status: fixed.

**Found by** an independent tester (a model). With about 50 cut-offs of 60,000 short readings, nodes of the small profile ended with `OutOfMemoryError`, also after a restart. Their tables were 23% full.

**Cause.** Each key space has 0.5 MB of arrays and about 200 bytes for each partition on the heap. Only the table's pages were counted.

**Fix.** `ResourcePlan` gives the spaces half of the heap. A report counts memory as free only for the copies that fit in 3/4 of that, so every check of a cut-off or a schedule includes it, with no new field on the wire.
Spaces stop growing at 7/8 of the quota, as they do in the table, and a ring change's copy may use all. A replay ignores the quota, so every log opens as before.

The shares keep 100 cut-offs possible with the default heap of 1 GiB.

**Tests.** `CutoffHeapTest` and `KeySpacesTest.refusesGrowthBeyondTheHeapQuota`. The tester's script exits with 0: 19 cut-offs closed, and the others were refused.

**Cost.** A node with all partitions keeps 19 copies with the small profile, and 15 in 512 MiB. One that 0.4.0 has left with more than 7/16 of its heap in cut-offs abstains from further ones, until some are dropped or the heap is raised.
