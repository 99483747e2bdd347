# One replica set without a quorum stopped a replacement's erasure in its other sets

Status: fixed.

**Found by** an independent storage tester (a model), as a gap of [erasure pulls](full-node-keeps-deleted-value.md). The value was still in the files after 610 s.

**Cause.** Skipping that set discarded the reports of its homes for the whole round, so their other sets lacked a quorum too.

**Fix.** The reports stay, and only their coverage is postponed, as for a record that does not fit.

**Cost.** Until that set has a quorum, each round pulls the partitions with deletes again.

**Test.** `CopiedHomeErasureTest.setWithoutAQuorumDoesNotBlockTheErasureOfAnother`.
