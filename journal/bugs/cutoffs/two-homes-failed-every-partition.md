# A recovery, or two full homes, failed every partition of a cut-off

Status: fixed, except for a recovery without a majority of the members.

Found by a model's review of the records. Any `lumen recover` before the closing lost the whole cut-off, however few partitions had lost two homes. So did two co-replicas without capacity.

**Cause.** The end of a recovery failed each unclosed cut-off, and `ClosingPlanner` failed it at the first partition without two votes.

**Fix.** The closing skips such partitions, and ends as `failed` with the others readable. That state existed for a closed cut-off that loses three copies, so no format changes. `export` writes the readable partitions, and exits with 1.
A recovery needs no rule of its own: it copies no open answers, so a partition that lost two homes has one vote. A later new home must then not vote on its live records alone, which may lack acknowledged writes.
A partial result first counted toward `--keep`, which [displaced closed ones](failed-cutoff-displaces-closed-one.md).

**Tests.** `CutoffPartitionTest`. The seeds read the remaining partitions, and check them like a closed cut-off.

**Cost.** A loss of some partitions shows at the closing, not at once. A node of 0.4.0 that becomes a home after the recovery, and has no reading after the cut-off's time, still votes on its live records.

**Still open.** A forced epoch fails all partitions of a cut-off whose time has passed. The lost majority may have closed it, and a second closing could differ from what clients have read. Nothing was built for that case.
