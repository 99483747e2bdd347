# One damaged byte on each home erased every closed cut-off

Status: fixed.

**Found by** an independent tester (a model). Each of three logs had a damaged commit of other records. `recover` restored all live records, and the cut-off failed.

**Cause.** A directory with a new disk ID dropped all spaces, as in [a late move](late-move-erases-cutoffs.md). It could not tell which partitions of a result were whole.

**Fix.** `ResultDigests` stores a digest for each 128 partitions of a final result. The successor of a member's disk keeps the partitions that match, and serves them once it is a member.
The homes then copy the missing ones from each other, as usual. Only those that no home has fail. Open answers are still dropped, because they may be rolled back.

**Tests.** `CutoffDamageTest`. The report's script exits with 0.

**Cost.** 1 KiB of metadata for each result, under a key that 0.4.0 ignores. A directory that waits for its admission keeps the results' memory.

**What remains.** The digests of an older result are stored at the first start of this release. Directories without their identity file or metadata, and evicted ones, needed [further fixes](recover-omits-returning-results.md).

**Rejected.** Keeping results only if the log was never damaged. That is enough for a copied directory, but not for this report.
