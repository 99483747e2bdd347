# A skipped member dropped the last copy of a partition that was not recovered

Status: fixed by [returning-directories](../../decisions/returning-directories.md).

**Found by** reading, and reproduced on processes by a developer (a model). A member had an aborted copy, and was down during the recovery of other partitions.
All homes of the copied partition then lost their disks. The member returned, and the next recovery found none of its 340 or more records.

**Cause.** After any missed recovery, `PartitionDropper` dropped all partitions of other homes without a quorum's answer. No release has this bug.

**Fix.** A node drops only [the recovered partitions](skipped-member-adopted-recovery.md) at once.

**Open limit.** If the node has missed two or more epochs before the last recovery, its stored ring may not name the homes that were given up.
Maintenance epochs count too, and a damaged directory without a stored ring is affected after any earlier recovery (an independent tester, a model, by reading).
The node then drops every partition of other homes that the recovery or a later epoch has changed. That can still be a last copy if all three homes are lost afterwards.
Comparing only the homes of the two rings was rejected: the partitions of a lost joiner can return to their earlier home, and stale records would then replace saved writes.

**Tests.** `SkippedMemberTest.memberKeepsTheLastCopyOfAPartitionThatWasNotRecovered` fails without the fix.
`RecoveredPartitionsTest.everyMovedPartitionIsSupersededAfterAMissedJoin` shows the limit.

**On processes.** With the fix, 3 of 3 runs and the control recovered the records.
