# Slot maps keep naming a node that reaches no other home

Status: fixed.

**Found by** an independent tester (a model). Beside [such a node](../failure-detection/node-cut-off-from-other-racks-stays.md), 114 of a new cluster client's 600 writes were `UNAVAILABLE`. Since nodes hold leases, that script passes, because the node stops voting. The case in which only TCP is blocked remains.

**Cause.** The node had no verdict, and its gossiped record said that it votes.

**Fix.** It is now `SLOW` within 25 s, and slot maps omit such nodes. Until then, cluster clients still use it.

**Test.** `EvictionTest.nodeThatReachesOnlyItsRackLeavesTheSlotMapsAndIsEvicted` checks that input of the maps on every node. The tester's script exits with 0, also with only TCP dropped.
