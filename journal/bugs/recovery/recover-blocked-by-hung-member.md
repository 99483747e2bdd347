# `recover` waited for a member that it did not name

Status: fixed, but for one timeout that was seen once and not examined.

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

**Open.** The tester saw once, on 6 nodes with the same faults, that `recover` times out at "agreeing on epoch 2", which names no node. That was not examined.
