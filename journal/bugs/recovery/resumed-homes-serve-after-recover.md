# Frozen homes served their old ring after a recovery

Status: fixed.

**Found by** an independent tester of the core (a model). Two homes were paused until they were `DOWN`, and `recover` gave them up. When they resumed, they returned an old reading,
and acknowledged a write that was lost when they exited. 0.2.0 has this too.

**Cause.** A node stayed verified through a pause of any length. A recovery is the one ring change that no old quorum fences, so the two formed a quorum of the old epoch before
they learned the new one.

**Fix.** After a pause that can have caused a `DOWN` verdict, a node closes its links, and repeats the start-up check, whose handshakes show a newer epoch. Every vote checks for
the pause, because sockets can run before the tick.

**Wrong guesses.** The first version took 10 s between two ticks for a pause, and the second 10 s between two votes. `SlowStateLoadTest` failed with both: a node with 1% of the
CPU that it needs has such gaps, and closed its links again and again. 10 s was also too long, since a frozen machine is `DOWN` after 6.2 s. `PauseDetector` now follows the two
verdicts: 6 s for the whole process, and 29 s for the event loop alone.

**Cost.** After such a pause, a node votes only after a round of handshakes, or 2 s later if a witness is silent. Each vote reads the clock.

**What remains.** Homes that are cut off instead of paused serve their old ring to the clients that reach them, until they reach the recovered cluster. That is a known issue.

**Test.** `MissedRecoveryTest.resumedHomesAcknowledgeNoWriteInTheRingBeforeTheRecovery` violates P1 without the fix, and passes with it. The tester's script and its control
each passed 3 of 3 runs.
