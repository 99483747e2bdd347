# The export of a partial cut-off replaced a complete file

Status: fixed.

**Found by** an independent tester (a model). It was a regression of this release: the command exited with 1, but had replaced the only copy of the lost partitions.

**Cause.** The export of [partial results](two-homes-failed-every-partition.md) renamed its file before it reported the failure.

**Fix.** It writes `partial-FILE`, so `FILE` appears only when it is complete.

**Test.** `CutoffIT.exportsThePartitionsThatARecoveryHasLeft`. The report's script exits with 0.
