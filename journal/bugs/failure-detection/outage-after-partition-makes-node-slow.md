# A long outage just after a short one made a node `SLOW`

Status: fixed.

**Found by:** the [independent check](../../measurements/independent-check.md) (a model), as its finding H.

**Symptom.** After a partition of 7 s and a pause of 30 s, a healthy node was `SLOW` for 24 s.

**Cause.** A window that followed one with a deficit counted in full, however long it was. A second partition had the same effect as the pause.

**Fix.** [A pause is left out](recurring-pauses-evict-node.md), and any other window counts for at most 12 s.

**Cost.** A node that receives a heartbeat less than every 12 s is found later.

**Not fixed.** A firewall that rejects TCP still makes a paused node `DOWN` until it resumes. An observer sees silence and a refused connection, exactly as after a crash.
P7 allows that wrong verdict. In one run on six processes, a pause of 3 s failed no write and changed no ring, and the verdict was refuted 0.8 s after it.

**Test.** `SlowStateLoadTest.longOutageAfterShortPartitionIsNotSlow`, for a pause and for a partition. It was not run on processes.
