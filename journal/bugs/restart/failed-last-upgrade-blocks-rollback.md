# A failed upgrade of the last node ends the rollback of all others

Status: open.

**Found by** an independent tester (a model). The last node ran the new release without voting, and was rolled back. The ring kept its feature level, but another node's rollback exited with `requiredFeatureLevel=4`.

**Cause, by reading.** `FeatureSupport.recordCommonLevel` records the level for good once gossip shows it on every member, verified or not.

**Test.** `OpenRingBugsTest.failedLastUpgradeBlocksRollback`, expected to fail.
