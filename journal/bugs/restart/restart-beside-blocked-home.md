# A restart beside a home with blocked TCP left two healthy homes without a quorum

Status: fixed.

**Found by:** an independent tester of the ring fixes (a model). It was a regression: 0.2.0 served again 6 s after the same restart.

**Symptom.** All TCP between c0 and its peers was dropped, and a0 restarted. Every request was `UNAVAILABLE` until the end of the run.

**Cause.** A restarted node [waits for each live witness](rolled-back-node-votes.md). c0 sends heartbeats, so it never becomes `DOWN`.

**Fix.** From feature level 3 on, a heartbeat carries the number of votes of its sender's run. A voting node stores the count of an unreachable co-replica once it is
10 s old (`InactiveHomes`). Every round with one of those votes has then ended, because a connection times out after 10 s. If c0 still reports that count after a0's
restart, it has been in no quorum since the state of a0's disk, whether or not that was rolled back. b0 then has everything that a0 may have lost, so a0 skips c0.

**Rejected by reasoning.**
- *Skip a home that reports blocked TCP.* If a0 was rolled back and b0 missed the writes, c0 holds their only copy.
- *Let c0 gossip the highest commit that it has seen from a0.* That misses the writes after a0's last heartbeat, and all writes of clients that reach a c0 that receives no heartbeat.
- *Use the copy counts that heartbeats already carry.* They omit reads, and a read that c0 voted on can have written back to a0 alone.

**Cost.** 8 bytes in each heartbeat, an atomic increment for each vote, and one commit for each unreachable co-replica.

**What remains.** a0 still waits if c0 has restarted, or has voted later than 10 to 12 s before a0 stopped. That includes a c0 that clients still reach. a0 and b0 cannot tell
that case from one in which c0 and a lost commit of a0 saved a write, so no safe rule lets a0 vote without c0's records.
`OpenBugsTest.restartJustAfterOneWayPartitionBlocksWrites` shows it.

**Tests.** `UnreachableWitnessTest.nodeVotesBesideBlockedHomeThatHasNotVotedSince` fails without the fix. `rolledBackNodeWaitsForBlockedHomeThatHasVotedSince` requires
the wait after a rollback that c0 did not witness.

**On processes.** The tester's script and its control each passed 3 of 3 runs.

## A second attempt at the remainder

**Tried.** Skip c0 once its vote count has been constant for 10 s after the restart. The open test then showed no outage with seeds 1 to 10, but four cases of
`UnreachableWitnessTest` violated P9: a0 voted with sequence 0 after 1 was acknowledged.

**Why no other rule is safe.** A client sends a write that b0 misses, c0 stores it and is cut off, and a0 restarts. In one execution, a0 never got the write. In another,
a0 stored it, the write was `SAVED`, and a0's disk was rolled back. Every node has the same state in both, so no heartbeat can distinguish them, and a vote in the second
returns an old reading. A clean stop proves nothing, because a snapshot has its marker too. a0 would need c0's records, over a second replication protocol without replies.
The wait is therefore intended. It ends when c0 is reachable or stopped, and a0's status names c0.

## After 0.4.0

Two parts of the remainder are fixed: a home [that the third home reaches](restart-at-blocked-address-does-not-vote.md), and one [that only its own rack hears](restart-beside-rack-only-home.md).

What is left is a home that no co-replica reaches, that some node hears, and that has voted less than 12 s before the stop, or since. `OpenBugsTest.clockStepJustAfterOneWayPartitionBlocksWrites` shows it after a clock step.
The two executions above differ only in the record that c0 holds, so these are the choices:

| Choice | Result |
|---|---|
| Wait (kept) | The set is unavailable until c0 is reachable or stopped. |
| Declare a node that receives nothing `DOWN`, or skip it | The attempt above: a stale read after a rollback. It would turn an outage into a wrong answer. |
| Compare a digest or c0's witnessed commit in its heartbeats (by reasoning) | A digest differs whenever a write was in flight, so it helps only an idle cluster. The witnessed commit omits a0's commit of a write that a0 coordinated itself. |
| c0 sends its changes in datagrams, unasked (not built) | Safe. It cannot learn what has arrived, so it must repeat everything since its co-replicas' last pulls: at the brief's load, nearly its whole table. |
