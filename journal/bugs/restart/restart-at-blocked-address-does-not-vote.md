# A node that restarts at an address that cannot reach a co-replica does not vote

Status: fixed.

**Found by** seed 30504 at a99c34ce: `LIVENESS`, "node-1 does not vote: copying 8192 partitions; waiting for a connection to node-4".

| Second | Event |
|---|---|
| 3.4 | A lasting one-way partition blocks traffic to the joiner node-4 from all addresses but node-2's, including node-1:7403. |
| 18.8 | node-1 moves to port 7409, which is not blocked. |
| 27.0 | node-4 now has two sources, completes its join, and votes. |
| 33.4 | node-1 stops for another address change. |
| 35.3 | node-1 starts at 7403 again. node-4 sends heartbeats, but no connection between the two opens. |

**Cause.** A restarted node waits for each live witness, unless it has stored that witness's vote count (`InactiveHomes`). node-4 was reachable until node-1 stopped,
so it may hold the only copy of a write that a rollback of node-1 has lost. This is another trigger of [the known wait](restart-beside-blocked-home.md), and the attempt there to skip the witness violated P9.

**The checker is unchanged.** `LastingFaults` requires a vote of each member that is not itself half-reachable or out of disk space. That holds while a half-reachable joiner never becomes a member.
It failed in 1 of 2,000 seeds. An exemption for every node that awaits a half-reachable witness would also hide a regression of `InactiveHomes`; an exact one needs the times of the witness's votes.

**Fix.** The restarted node gets the witness's records through the third home (`IndirectPull`). It sends `PREPARE_STOP`, with which a stop check already makes one home pull from another, so a third home
of 0.4.0 serves it too. Once that pull is complete, the node pulls from the third home again. This also covers a forward clock step, and a restart of both ends of a broken link.

A handshake does one more thing: the witness announces the new run, so coordinators discard the earlier run's votes. Without one, a delayed write could reach the witness after the pull, and complete a quorum with a vote
that the rollback has lost. So the request waits until 10 s after the start, when those rounds have timed out.

**Cost.** The replica set is unavailable for those 10 s, if the third home and the witness are not both voting. A rolled-back disk whose only witness is the unreachable one now votes under its old disk ID,
with every acknowledged write, and takes a new one when the link returns.

**Tests.** In `UnreachableWitnessTest`, these fail without the fix: `nodeVotesAfterAMoveToAnAddressThatCannotReachTheWitness`, `nodeVotesAfterAClockStepBesideABrokenLink`, `bothEndsOfTheLinkVoteAfterTheyRestart`
and `rolledBackNodeVotesOnlyWithTheRecordsOfTheWitness`. The last violates P9 without the second pull, and `lostVoteCompletesNoQuorumOnceTheRolledBackNodeVotes` fails without the 10 s.
Two of them replace tests that required the endless wait. The rolled-back node must still wait for 60 s while the third home cannot pull.

**On processes.** a0's files were rolled back past 2,000 writes that b0 had missed, and its link to c0 was dropped. It was ready 12.5 s after its start, or 12.2 s with b0 on 0.4.0, and returned every write once c0 was killed.
Without the fix it was not ready after 60 s. Each ran once.
