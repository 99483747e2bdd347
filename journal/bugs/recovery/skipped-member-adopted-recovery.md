# A member that is skipped after it adopted a recovery keeps the records of other homes

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

**Found by** an independent tester of the storage fixes (a model), on processes. An aborted removal had left records of other homes on a member.
The member stalled in a recovery and was stopped. A second recovery merged its records over later saved writes.

**Cause.** `PartitionDropper.onRingAdopted` assumes that a member that adopted the recovery epoch was merged.

**Fix.** One invariant replaces the special cases of [an earlier fix](skipped-member-undoes-drop.md): once a recovery has given up a partition's quorum,
its earlier records count only on a disk that the recovery had to merge. `RecoveredPartitions` derives those partitions from the stored and the next ring.
Every node drops them in the commit that stores the next ring, whatever its disk ID, and also outside the ring. Other partitions await a quorum's answer as usual.

**Cost.** A member that is neither a home nor joining cannot tell whether it was merged. So it drops an aborted copy of a recovered partition at the final epoch,
without a quorum's answer. Three live homes have then reported a durable copy.

**Rejected.** Listing the skipped disks and the recovered partitions in the final epoch would be exact, but release 0.2.0 must decode and pass on the ring.

An outdated copy whose origin had left and regained a partition was [fixed separately](copy-keeps-regained-partitions.md).

**Tests.** `SkippedMemberTest.memberThatAdoptedTheRecoveryEpochDoesNotReplaceLaterWrites` fails without the fix. `RecoveredPartitionsTest` checks the selection.

**On processes.** Without the fix, 470 of 4,000 keys returned the earlier record. With it, none did in 3 of 3 runs and the control.
