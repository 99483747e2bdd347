# A failed daily cut-off displaced the last closed one

Status: fixed.

**Found by** an independent tester (a model). It was a regression of this release: with `--keep 1`, a day that lost half of its partitions dropped the complete day before it.

**Cause.** The [partial results](two-homes-failed-every-partition.md) counted toward `--keep`, because they take the same memory.

**Fix.** Only closed cut-offs displace closed ones. Partial results get the unused copies of `--keep`, and the copy of the result in progress until the next closing begins. So the capacity formula holds.

**Test.** `CutoffPartitionTest.partialResultDisplacesNoClosedCutoff`. The report's script exits with 0.

**Cost.** A partial result may stay for only a day.
