# A long outage just after a short one made a node `SLOW`

**Found by:** the [independent check](independent-check.md) (a model), as its finding H.

**Symptom.** After a partition of 7 s and a pause of 30 s, a healthy node was `SLOW` for 24 s.

**Cause.** A window that followed one with a deficit counted in full, however long it was. A second partition had the same effect as the pause.

**Fix.** [A pause is left out](bug-recurring-pauses-evict-node.md), and any other window counts for at most 12 s.

**Cost.** A node that receives a heartbeat less than every 12 s is found later.

**Not fixed.** A firewall that rejects TCP still makes a paused node `DOWN` until it resumes. An observer sees silence and a refused connection, exactly as after a crash.

**Test.** `SlowStateLoadTest.longOutageAfterShortPartitionIsNotSlow`, for a pause and for a partition. It was not run on processes.
