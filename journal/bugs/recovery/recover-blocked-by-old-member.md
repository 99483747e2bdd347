# `recover` waited for a member that runs 0.2.0

Status: superseded by [version-fence](../../decisions/version-fence.md).

Found by an independent tester of the ring and health fixes (a model), on a build without feature level 3. Never released.

**Cause.** 0.2.0 refuses a pull for partitions of other homes. `RecoverySources` recognizes such a member by its feature level, and both releases had level 2.

**Fix.** None was needed: this release now supports level 3. No test was added.

**On processes.** The tester's script initializes a cluster of five new nodes and one of 0.2.0. With level 3, that cluster did not become healthy in 90 s; the cause was not examined.
A copy initializes six 0.2.0 nodes, and upgrades five. In its one run, `recover` exited with 0, and all 100 sampled keys were readable.
