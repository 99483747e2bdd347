# A stopping task committed another task's partition beyond unsaved records

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. A commit stalled in a rebalance. A later stop moved the revoked partition's offset to the task's last seek, past 20 readings that were never stored.

**Cause.** Connect records each seek in `lastCommittedOffsets`. A wakeup during the commit of a revocation, from `PollWatchdog` or a pause, skips the removal of those entries.
A stopping task is asked for every partition that it ever had, and Connect commits its own entry for each that the result omits. The sink's rule "all partitions or none" exempted unassigned ones.

**Fix.** The exemption is gone: `AssignedPartitions.getCommittableOffsets` returns nothing unless each requested partition has a backlog.

**Rejected,** from the source of `WorkerSinkTask` 4.3.1: removing the entries by reflection. Connect copies them before `preCommit`, and adds them again after `close`.

**Cost.** That fix caused [stop-omits-final-commit](stop-omits-final-commit.md). With the fix of that entry, none.

**Tests.** `SinkRebalanceTest.stoppingTaskCommitsItsPartitionsAndNoRevokedOne`. `SinkDeliveryModelTest` has Connect's bookkeeping, with interrupted revocations.
