# A restart beside a home that only its own rack hears left their keys unavailable

Status: fixed.

**Found by** a developer (a model), in the simulator, while testing evictions.

**Symptom.** One of six nodes lost all packets to the other racks. A co-replica restarted a minute later, and never voted. The eviction of the first node then lacked its second source.

**Cause.** A node of its rack hears it, so it is never `DOWN`. The [proof that it has not voted](restart-beside-blocked-home.md) needed its heartbeats, which reached no co-replica.

**Fix.** An observer of a silent node already asks a helper in each rack. From feature level 5, a helper's report has the vote count of the subject's latest heartbeat, if that is less than two intervals old.
The observer treats it as current for two more intervals. A relayed count is never relayed again, so helpers cannot keep an old one alive.

**Rejected by reasoning.** The gossiped "not voting" has no bound on its age.

**Cost.** 16 bytes in such a report. A restart within 12 s of the node's last vote still waits.

**Tests.** `RackOnlyWitnessTest.nodeVotesIfTheWitnessHasNotVotedSince` fails without the fix. `nodeWaitsIfTheWitnessHasVotedSince` requires the wait.
