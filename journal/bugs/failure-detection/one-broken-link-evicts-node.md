# One broken link got a healthy node evicted

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** With TCP blocked between two co-replicas and writes through one of them, the other was `SLOW` after 30 s, and was then evicted for 30 minutes.

**Cause.** A home misses every copy of a sender that cannot reach it, and `SlownessDetector` blamed the receiver for any deficit.

**Fix.** A connected sender reports the copies that it drops, and a disconnected one cannot. A verdict therefore needs reports in more than one window, and in over
a quarter of the windows with a deficit. A window counts half if reports could not have arrived: no peer answered a probe, or the event loop or a commit
lagged by 1 s. A deficit of 30 s with no such window ends the state. The rule does not depend on `PEER_UNREACHABLE`, so it also covers a sender that is no co-replica.

**Attempts that failed.**

- Excusing each window without a report hid simulated links at 3% and 5% of the load, where the first report took 12 s.
- Assuming lost reports after any lag of 125 ms or a slow commit still evicted the node in 2 of 3 runs on a busy machine.

**Cost.** The records that the home misses have two copies until repair brings them.

**Test.** `SlowStateLoadTest.oneBrokenLinkIsNotSlowAndDoesNotHideSlowHome`. Its case `NODES` fails without the fix.

**On processes.** The tester's script and its control exited with 0, three times each, at load averages of about 200 on 32 cores.
