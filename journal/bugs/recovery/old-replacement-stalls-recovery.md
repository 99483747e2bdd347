# A replacement that ran 0.2.0 stalled a recovery

Status: superseded by [version-fence](../../decisions/version-fence.md).

**Found by** an independent tester of the ring fixes (a model), in a cluster of both releases.

**Cause.** The merge required every joining member, and 0.2.0 refuses the pull of a partition that is not its own.

**Fix.** Such a replacement is skipped for the replica sets of which neither it nor its predecessor is a home, [like a member](recover-blocked-by-old-member.md) that runs 0.2.0.

**Limit.** Any other joiner that runs 0.2.0 may hold the only copy of a record, so the recovery still waits for it. The changelog's upgrade step covers that.

**Test.** `RecoverySourceTest.oldReplacementOfAnotherReplicaSetDoesNotBlockRecovery` fails without the fix.

**On processes.** The script that had shown the bug passed 2 of 2 runs, and its control 1 of 1.
