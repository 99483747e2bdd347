# A node that could send but not receive was never evicted

Status: fixed.

**Found by:** the developers (models), who had listed it as a limit.

**Symptom.** Its heartbeats kept it `ALIVE`, but it took part in no quorum, so its keys kept two copies.

**Cause.** A node judges its own data path, and every check needed something to arrive.

**Fix.** `NO_GOSSIP` now covers any 20 s without a datagram or an answered probe, and `EvictionPolicy` counts it as `DOWN`. The node rejoins as soon as it can be reached.
Such a node cannot refute the record of its earlier run after a restart, so a datagram now counts as a sign of life only for the run that sent it.

Making the state `SLOW` was rejected by reasoning: every node that had been cut off would be `SLOW` for a moment after the heal.

**Places checked.** Simulated nodes with links of 0.5, 2 and 7 kB/s were already evicted within 7 minutes
(`SlowEvictionTest.nodeWhoseLinkCannotCarryItsHeartbeatsIsEvicted`). A process with 7 kB/s inbound was `SLOW` after 60 s, in one run. A node with over half the speed of
saturated co-replicas is still not `SLOW`, because that is what uniform overload looks like.

**Cost.** A node that is cut off, or the last one running, also reports `NO_GOSSIP`.

**Test.** Both cases of `FailedNodeTest.evictsNodeThatReceivesNothing` fail without the fix.

**On processes.** With all inbound packets dropped and an eviction delay of 20 s, the node was evicted after 43 s, and was ready 3 s after the heal (one run).
