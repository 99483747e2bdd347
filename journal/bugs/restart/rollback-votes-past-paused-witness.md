# A rolled-back node voted past a paused witness that it had never heard of

Status: fixed.

**Found by** an independent tester of the core (a model). A rolled-back home and a home that had missed the writes both started while the third was paused. A read
returned sequence 1 after 50 was `SAVED`.

**Cause.** [The earlier fix](rolled-back-node-passes-restarted-witness.md) did not wait for a member that gossip had not shown. It had first waited, and was narrowed when
`LifeCycleMutationTest` failed. That was the wrong conclusion: the wait does end, after 15 s, and the test waited only 10.

**Fix.** The catch-up waits for every unreachable home that is not `DOWN`.

The new test then showed a second gap. A connected home refuses pulls while it asks its own witnesses, and was skipped as stalled. Its 2 s now begin when it is verified.

**Cost.** After a restart of all nodes, the partitions of a node that does not return are unavailable for about 15 s.

**Tests.** `UnreachableWitnessTest.rolledBackNodeWaitsForPausedWitnessIfThirdHomeRestartsToo` violates P9 without either change. `twoRestartedHomesVoteOnceTheThirdIsDown`
bounds the cost. The tester's script and its control each passed 3 of 3 runs.
