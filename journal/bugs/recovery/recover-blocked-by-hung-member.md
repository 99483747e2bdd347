# `recover` waited for a member that it did not name

Status: fixed.

Found by an independent tester of the ring and health fixes (a model). A regression of 5d6f882, never released.

**Symptom.** On 9 nodes, a member that was no home of the lost partitions had a hung disk, or no link to the surviving home. `recover` failed with
"no progress", and named only the healthy receiving homes.

**Cause.** A recovery merges from every member that has not been `DOWN` for 15 s. The wait is intended: that member may hold the only copy of a record.
The tester's other remedy, to skip a stalled member, would lose such records without an operator's decision.

**Fix.** A home whose pull from such a member has stalled for 5 s names it in its activity, and says that stopping it lets the recovery continue. The node that
serves `recover` reads the activities from a survey, and appends that clause to its wait reason and to the reason of an abort. One member is named at a time.
A home of the partition or a joining node is never named, because the recovery does not skip those. No wire format changed.

**Cost.** Up to one survey a second while the command waits for a recovery epoch.

**Test.** `RecoverySourceTest.recoveryNamesUnreachableMemberAndEndsOnceThatIsStopped`, before and after the stalled epoch is aborted.

**On processes.** The tester's script expects `recover` to succeed unaided, so it still fails. A copy that then stops the member and repeats the command ran once
for each fault. Both messages named the member. The second `recover` ended 5 s (hung disk, SIGKILL) and 16 s (broken link, SIGTERM) after the stop, and all 1,000 keys were readable.

## The timeout on 6 nodes

The tester saw once, on 6 nodes with the same faults, that `recover` times out at "agreeing on epoch 2", which names no node. The simulator reproduces it with either fault.

**Cause.** With two disks lost, the other four members are a bare majority, so Paxos needs the hung or unreachable one. That wait is right: the member is not `DOWN`, and the merge would need it too.

**A second bug.** Beside a broken link, the seed then loses its lease, and tries to force the epoch. Each round of confirmations began by naming all members, and then only the silent one.
The command takes any change of the text for progress, so by reading it would never have timed out.

**Fix.** Both steps name the members that did not answer their last finished round, and the remedies.

**Test.** Both cases of `RecoverySourceTest.recoveryNamesTheAcceptorThatDoesNotAnswer` fail without the fix.
