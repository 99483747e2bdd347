# A member that is skipped after it adopted a recovery keeps the records of other homes

**Found by** an independent tester of the storage fixes (a model), on processes. An aborted removal had left records of other homes on a member.
The member stalled in a recovery and was stopped. A second recovery merged its records over later saved writes.

**Cause,** from reading. `PartitionDropper.onRingAdopted` assumes that a member that adopted the recovery epoch was merged.

**Open.** This is a gap of [an earlier fix](bug-skipped-member-undoes-drop.md). No fix has been attempted, for lack of time.

**Fix to try.** The invariant is that records that a completed recovery of their partition did not merge never count again.
In `onRingAdopted`, test `hasRecoveredSince(previous.getEpoch())`, so that every non-home drops at the end of a recovery.
That alone also makes a merged member drop without the answer of a quorum, which discards the last copy if the new homes fail just then.
To avoid that, record the skipped disks and the recovered partitions in the final epoch, and drop only those.

**Test.** `OpenBugsTest.memberSkippedAfterAdoptingARecoveryReplacesLaterWrites` is expected to fail.
