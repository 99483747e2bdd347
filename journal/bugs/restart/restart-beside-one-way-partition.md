# A restart beside a home that sends but does not receive left their keys unavailable

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Found by:** an independent tester of the core (a model), on processes. It was a regression: 0.2.0 did not show it in the tester's one run.

**Symptom.** All packets to node-2 were dropped, and node-0 restarted 12 s later. No write was saved in 70 s, in 2 of 2 runs. With both directions dropped, writes resumed within seconds.

**Cause.** `CatchUp` waits for each home that is not `DOWN`, and a node whose heartbeats still arrive never gets that verdict.

**Fix, tests and remainder.** Those of [the restart beside blocked TCP](restart-beside-blocked-home.md), whose proof needs only the heartbeats that node-2 sends.

**On processes.** The tester's script and its control each passed 3 of 3 runs.
