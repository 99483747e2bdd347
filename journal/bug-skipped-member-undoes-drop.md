# A member that a recovery had skipped replayed its unlogged drop

**Found by** an independent tester of the storage fixes (a model), at feature level 2. A member dropped partitions, was down during a recovery, regained them in a removal, and restarted.
Its old records of reset keys then replaced later saved writes on all three homes.

**Cause.** A node retired its unlogged drops only in a recovery epoch, which a skipped member never sees.

**Fix.** No copy of a ring change completes while the log has the records of an unlogged drop.

**Cost.** Below feature level 3, a node that gains partitions within about 3 minutes of a drop cleans its log at once.

**Test.** `DropLoggingTest.memberThatARecoverySkippedDoesNotUndoItsUnloggedDrop` fails without the fix.
