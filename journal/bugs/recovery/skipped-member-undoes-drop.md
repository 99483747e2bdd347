# A member that a recovery had skipped replayed its unlogged drop

Status: superseded by [returning-directories](../../decisions/returning-directories.md).

**Found by** an independent tester of the storage fixes (a model), at feature level 2. A member dropped partitions, was down during a recovery, regained them in a removal, and restarted.
Its old records of reset keys then replaced later saved writes on all three homes.

**Cause.** A node retired its unlogged drops only in a recovery epoch, which a skipped member never sees.

**Fix.** No copy of a ring change completes while the log has the records of an unlogged drop.

**Cost.** Below feature level 3, a node that gains partitions within about 3 minutes of a drop cleans its log at once.

**Test.** `DropLoggingTest.memberThatARecoverySkippedDoesNotUndoItsUnloggedDrop` fails without the fix.

## A restart during that copy

**Found by** a developer (a model), in the simulator. A restart before the log was cleaned loaded the records again, and a new home does not drop them.

**Fix.** The log is now cleaned before the change begins. A member confirms `CHECK_COPY` only when neither its table nor its log has records of those partitions.

A new home that discards its records at every start was rejected: it may have reported its copy already, and the final epoch may rely on that.

**Cost.** The cleaning delays the start of the change instead of its end. If it takes over 3 s, the change is logged as blocked meanwhile.

**Test.** `DropLoggingTest.skippedMemberThatRestartsAsANewHomeDoesNotUndoItsDrop` fails without the fix.

## A second recovery

**Found by** the developer (a model) of that fix, because a recovery has no such check. The skipped member returned while the partition again had no quorum.
So it kept its old records, and the second recovery merged them over the later write.

**Fix.** A member that adopts a ring after a recovery that it has missed drops the records of other homes at once, without awaiting their quorum.
That alone failed if the member restarted 5 s later. Below level 3 it therefore stores the log position of the drop (`skipped-records`), and repeats the drop at each start until that position is retired.

[A later fix](skipped-member-adopted-recovery.md) has replaced this rule and that key.

**Limit,** from reading. Release 0.2.0 ignores the stored position and can complete a copy before it is retired.
If that node is upgraded again before it stores the final epoch, it drops the copy, and catches up from the other homes before it votes.

**Test.** `DropLoggingTest.secondRecoveryDoesNotMergeTheRecordsThatTheFirstSkipped`. Neither case was run on processes.
