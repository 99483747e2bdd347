# A replaced directory discards the last copy of its records

**Status.** Open, a regression of f0617974. No fix was attempted, and it has no expected-to-fail test yet.

**Found by** an independent tester (a model), in 2 of 2 runs. Its control and the earlier build did not show it (1 run each).

**Symptom.** In a cluster of six nodes, the three homes of a replica set restart one at a time on an empty path, and each replaces its disk.
They are then stopped, and started on their original directories. Each discards its records. After `recover --accept-data-loss`, 2,000 of 4,000 keys are missing.

**Cause, by the tester's reading.** `RingLearner` calls `PartitionDropper.dropReplacedRecords` without an answer from a quorum of the homes.
A copied directory has the same code path (not run).

**Proposed fix.** Keep the disk ID and the records until a quorum of the homes has answered. `given-up-disk-rejoins-after-upgrade` must stay fixed.
