# A replaced directory discards the last copy of its records

Status: fixed by [returning-directories](../../decisions/returning-directories.md).

A regression of f0617974, fixed at feature level 3.

**Found by** an independent tester (a model), in 2 of 2 runs. Its control and the earlier build did not show it (1 run each).

**Symptom.** In a cluster of six nodes, the three homes of a replica set restart one at a time on an empty path, and each replaces its disk.
They are then stopped, and started on their original directories. Each discards its records. After `recover --accept-data-loss`, 2,000 of 4,000 keys are missing.

**Cause, by the tester's reading.** `RingLearner` calls `PartitionDropper.dropReplacedRecords` without an answer from a quorum of the homes.
A copied directory has the same code path (not run).

**Fix.** The discard only guards against a recovery of release 0.2.0, which the ring does not show. A disk that was still a member at feature level 3 cannot have missed one, so it keeps its records, as before f0617974.
The commit that stores its replacement records that in `plain-replacement`. Waiting for a quorum instead would have kept a node out of the very recovery that needs it.

**Still open** for a directory whose stored ring is missing or below level 3. The old bug there replaced saved writes after one recovery, and so was worse.

**Tests.** Both cases of `MissedRecoveryTest.replacedDirectoryKeepsItsRecordsIfNoRecoveryCanBeMissing` failed before the fix. Two other tests there imitate 0.2.0 at level 3, and now also stub the level of the stored ring; their assertions are unchanged. No independent tester has read this fix.
The tester's script, and those of the two given-up disks, each passed 3 of 3 runs.
