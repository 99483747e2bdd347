# A node that reaches only its own rack is never evicted

Status: fixed.

**Found by** an independent tester (a model). It had no verdict in 660 s, and lacked the latest version of 150 of 150 sampled keys.

**Cause.** A node of its own rack, which carries none of its copies, refuted `DOWN` and answered `NetworkCheck`'s probes.

**Fix.** A node reports `PEER_TCP_BLOCKED` if no co-replica has answered for 20 s, and those of both other racks report `PEER_UNREACHABLE`. Those reports reach it
only through its rack, so a rack that is wholly cut off does not become `SLOW`. Only a co-replica's answer ends the problem. The existing problem was reused, because nodes of 0.4.0 ignore a new one.

Its co-replicas then withdraw their warning, which had made the status show a second broken link at once. So beside such a node they warn after 14 s instead of 20.

**Tests.** `EvictionTest.nodeThatReachesOnlyItsRackLeavesTheSlotMapsAndIsEvicted`, and `isolatedRackDoesNotBecomeSlow` for the other direction.
In the tester's script, with a delay of 60 s, the eviction began after 84 s, and after 85 s with only TCP dropped.
