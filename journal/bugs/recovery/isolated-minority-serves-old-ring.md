# Returning machines that reached only each other served their old ring

Status: open. What remains is a limit that no design removes.

**Found by** the developer (a model) who fixed [abandoned rings](abandoned-ring-still-serves.md). In the simulator, two homes that a recovery had given up returned sequence 1 after 2 was saved.

**Cause.** A starting node needed only one other home.

**Fix.** It is now verified only once gossip has shown it a Paxos quorum, or two homes of every partition (`StartupQuorum`). `DOWN` members count, so any peer that
has kept running satisfies the rule.

**Cost.** If all nodes stop and only a minority returns, its partitions are unavailable until more members start, or `recover` has run.

**What remains, and why it has no fix.** Two cases still serve the old ring: lost machines that are a majority, such as two of three, and homes that were cut off without a restart.
They receive exactly the same messages as in an execution without a recovery, in which the other members have crashed. There, P2 requires two restarted nodes of three to serve.
For the second case, a lease from a majority would work, but would stop every partition during any outage of that majority, and a forced recovery overrides it too.

**Tests.** `StartupQuorumTest.homesThatMissedARecoveryDoNotVote` fails without the fix. `OpenBugsTest.isolatedMachinesServeOldRing` shows the majority. It was not run on processes.

The same argument covers a minority with two homes of every partition: it sees only the failure of the largest rack, which it must survive.

**A stored recovery epoch** was exempt from the rule, as an independent tester (a model) noticed. It needs no exemption, because its acceptors exclude the lost members.
`StartupQuorumTest.isolatedMinorityWithAStoredRecoveryEpochDoesNotVote` failed before the exemption was deleted.
