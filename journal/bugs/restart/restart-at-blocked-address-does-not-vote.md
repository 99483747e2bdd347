# A node that restarts at an address that cannot reach a co-replica does not vote

Status: open.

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
The wait ends when node-4 is reachable or stopped, and the status of node-1 names it.

**The checker is unchanged.** `LastingFaults` requires a vote of each member that is not itself half-reachable or out of disk space. That holds while a half-reachable joiner never becomes a member.
It failed in 1 of 2,000 seeds. An exemption for every node that awaits a half-reachable witness would also hide a regression of `InactiveHomes`; an exact one needs the times of the witness's votes.

**Test.** `OpenBugsTest.restartAtABlockedAddressDoesNotVote` is expected to fail.
