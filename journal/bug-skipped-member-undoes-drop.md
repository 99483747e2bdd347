# A member that a recovery had skipped replayed its unlogged drop

**Found by** an independent tester of the storage fixes (a model), at feature level 2. A member dropped partitions, was down during a recovery, regained them in a removal, and restarted.
Its old records of reset keys then replaced later saved writes on all three homes.

**Cause.** A node retired its unlogged drops only in a recovery epoch, which a skipped member never sees.

**Fix.** No copy of a ring change completes while the log has the records of an unlogged drop.

**Cost.** Below feature level 3, a node that gains partitions within about 3 minutes of a drop cleans its log at once.

**Test.** `DropLoggingTest.memberThatARecoverySkippedDoesNotUndoItsUnloggedDrop` fails without the fix.

**Still open,** found by a developer (a model) in the simulator: a restart during that copy, before the log is cleaned, loads the records again, and a new home does not drop them.
`DropLoggingTest.skippedMemberThatRestartsAsANewHomeUndoesItsDrop` shows it. The same steps lose nothing at level 3, without the restart, or with a restart 20 s later.
No fix was tried, for lack of time. Cleaning at the drop would only shorten the window; a new home could instead discard the records that precede a recovery.
