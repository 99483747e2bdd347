# A restart beside a home with blocked TCP leaves two healthy homes without a quorum (open)

**Found by:** an independent tester of the ring fixes (a model). It is a regression: 0.2.0 served again 6 s after the same restart.

**Symptom.** All TCP between c0 and its peers was dropped, and a0 restarted. Every request was `UNAVAILABLE` until the end of the run.

**Cause.** A restarted node [waits for each live witness](bug-rolled-back-node-votes.md). c0 sends heartbeats, so it never becomes `DOWN`.

**Why it is open.** The proposed remedy was to skip a home with a problem that prevents voting. But if a0 was rolled back and b0 missed the writes, c0 holds their
only copy, and a0 and b0 would return stale records. `UnreachableWitnessTest.rolledBackNodeWaitsForWitnessWithBlockedTcp` builds that state, and requires the wait.
A safe fix needs the witness's evidence to travel by gossip, which is a protocol change that was not attempted.

**Workaround.** Repair the network, or stop the blocked node.

**Test.** `ring/restart-beside-blocked-home` is expected to fail.
