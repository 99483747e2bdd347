# One slow clock turned a partial failure into the loss of the whole cut-off

Status: fixed.

**Found by** an independent tester (a model). A proposer was 10 minutes behind, and `recover` ran a minute after the cut-off's time.

**Cause.** A cut-off that is ahead fails whole, so that it is tried again; a past one keeps its [partial results](two-homes-failed-every-partition.md). The median of the first two reports, which was the slow clock, decided that.

**Fix.** It fails whole only if two homes of every replica set report that it is ahead. In the last minute, in which a writer's time may be after it, they must also have no later reading.

**Test.** `CutoffPartitionTest.slowProposerFailsNoOtherPartition`. The report's script exits with 0, once it reads [the file's new name](partial-export-replaces-complete-file.md).

**Tried.** Waiting up to 2 s for all reports. The test still failed, because the correct clocks can be the late ones.
