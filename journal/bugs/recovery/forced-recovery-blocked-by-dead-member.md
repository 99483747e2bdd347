# A dead member blocked a forced recovery

Status: fixed.

**Found by** a developer (a model), with a new random seed of a tester's script. Four of six nodes were lost, including all three of one rack, and one was replaced.
`recover` failed twice with "partition 0 lacks sources", and advised running `recover`.

**Cause.** A recovery gave up only the homes of partitions without a quorum. Another dead member stayed in the ring, and the new allocation needed it. Without a Paxos quorum, `remove` could not take it out.

**Fix.** If a forced recovery can begin only without all members that are gone, it gives them all up. Each additional member's partitions have two other homes, which hold every saved write.
The command still refuses to give up a member that was live at its start.

**Cost.** Such a member can return only with an empty directory.

**Test.** Four of the six cases of `RecoveryOutcomeTest.forcedRecoveryGivesUpADeadMemberThatWouldBlockIt` fail without the fix.

**On processes.** The random seed that had shown the bug passed 2 of 2 runs.
