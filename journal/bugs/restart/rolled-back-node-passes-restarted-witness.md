# A rolled-back node voted past a witness that was starting too

Status: fixed.

**Found by:** an independent tester of the ring fixes (a model).

**Symptom.** Behind a broken link, a rolled-back node returned sequence 1 after 50 was `SAVED`, if the witness started 1.5 s after it.

**Cause.** The catch-up awaited only voting homes. An earlier correction extended that to verified homes, and the tester's script passed. With a delay of 3 s
instead of 1.5 s, the stale reads were back: the witness was `ALIVE`, but not yet verified. A restarted witness with blocked TCP is never verified.

**Fix.** `CatchUp` awaits every unreachable home that gossip has shown and that is not `DOWN`.

Wrong guess: that the state suffices. A member that was never heard of has an `ALIVE` placeholder, so two restarted homes waited for a dead third one. `LifeCycleMutationTest` caught that.

**Cost.** [The outage beside a blocked home](restart-beside-blocked-home.md) now also occurs if that home has restarted.

**What remains.** A witness that is still unknown or `DOWN` in the node's view when the catch-up ends cannot object.

**Tests.** `UnreachableWitnessTest.rolledBackNodeWaitsForWitnessWithBlockedTcp` violates P9 without the fix, if the witness restarts.

**On processes.** Before the placeholder correction, the script exited with 0 once with the delay of 1.5 s and twice with 3 s, and its control once.
