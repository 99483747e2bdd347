# A restart beside a home that sends but does not receive leaves their keys unavailable (open)

**Found by:** an independent tester of the core (a model), on processes. It is a variant of [the restart beside blocked TCP](bug-restart-beside-blocked-home.md), and also a
regression: 0.2.0 did not show it in the tester's one run.

**Symptom.** All packets to node-2 were dropped, and node-0 restarted 12 s later. No write was saved in 70 s, in 2 of 2 runs. With both directions dropped, writes resumed within seconds.

**Cause.** `CatchUp` waits for each home that is not `DOWN`, and a node whose heartbeats still arrive never gets that verdict.

**Why it is open.** As with blocked TCP, node-2 may be the only witness of a rollback of node-0. No separate fix was attempted.

**Workaround.** Repair the network, or stop the node that does not receive.

**Test.** `OpenBugsTest.restartBesideOneWayPartitionBlocksWrites` is expected to fail.
