# A dead member blocked a recovery that had a Paxos quorum

Status: fixed.

**Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs. Of nine nodes, two homes of one replica set were dead, and another node in the rack of one of them.
`recover` timed out and advised running `recover`. `remove` of the third node timed out too. 0.2.0 was not tested.

**Cause.** [The fix for a forced recovery](forced-recovery-blocked-by-dead-member.md) assumed that with a Paxos quorum, `remove` can take out the blocking member.
But that removal needs a dead receiver, or the partitions without a quorum, so each command waited for the other.

**Fix.** `Planner.findMembersToGiveUp` applies the same rule to every recovery: if it can begin only without all members that are gone, it gives them all up.
Each additional member's partitions have two other homes, which together hold every saved write. With a Paxos quorum and a quorum in every partition, it still gives up none.

**Cost.** Such a member can return only with an empty directory.

**Test.** Four of the six cases of `RecoveryOutcomeTest.unforcedRecoveryGivesUpADeadMemberThatWouldBlockIt` fail without the fix.

**On processes.** The tester's script and its control each passed 3 of 3 runs.
