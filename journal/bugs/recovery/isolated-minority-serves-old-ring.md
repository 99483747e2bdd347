# Returning machines that reached only each other served their old ring

Status: fixed for a minority after 0.4.0; see the last section. The majority is a limit that no design removes.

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

## After 0.4.0: a lease

An independent reviewer (a model) noted that the second case was a choice.

**Fix.** `RingLease` replaces `StartupQuorum`. From feature level 5, a node votes only for 20 s after a request that the same quorum has answered; above 50 members, for 0.4 s per member.
No member answers a node that it holds to be `DOWN`, and an answer with a later ring does not count. A recovery ends only once its lost members have been `DOWN` for that time and 2 s more.
An expiry returns the node to the state of a start, as a long pause does.

**Cost.**
- **A minority stops serving 15 to 20 s after it loses the majority** (90 to 120 s of 300 members), even for partitions that have two homes, unless it has two homes of every partition. The outage of one node or rack costs nothing.
- `recover` ends 22 s after the verdict at the earliest (122 s with 300 members). Former members count too, because the isolated nodes may have an earlier ring.
- By calculation, a node sends 5 to 10 requests a second in a large cluster, and as many answers. It was not measured at that size.

**What failed.**
- *Waiting before the recovery epoch.* Six tests of interrupted recoveries failed. That epoch still needs the old quorum, so only the final one must wait, and the copy runs meanwhile.
- *UDP alone.* A node that receives no datagram voted too late (`SeedExchangeTest`). After three unanswered datagrams it also asks over TCP.
- *Gossip's verdicts instead of requests*, by reasoning: an isolated group declares only its few subjects `DOWN` in each 6 s, or none, so they give no bound.

**Tests.** `RingLeaseTest.isolatedHomesStopVotingBeforeARecoveryEnds` (without the one-way partition) and `minorityVotesAgainOnceItReachesTheMajority` fail without the fix.
`StartupQuorumTest.homeVotesIfItsPeerHasMetTheMajority` required the behaviour that the lease ends, so it now runs at level 4.

**Later corrections.** An expiry [no longer repeats the catch-up](../restart/pause-beside-broken-link-stops-all-requests.md). The wait of `recover` could be [too short](recover-ends-before-minority-lease.md) or [endless](recover-waits-forever-for-abandoned-node.md),
and [half of the members can keep a lease](half-of-members-serves-after-recover.md).
