# Slot maps keep naming a node that reaches no other home

Status: open.

**Found by** an independent tester (a model). Beside [such a node](../failure-detection/node-cut-off-from-other-racks-stays.md), 114 of a new cluster client's 600 writes were `UNAVAILABLE`. Since nodes hold leases, that script passes, because the node stops voting. The case in which only TCP is blocked remains.

**Cause, by reading.** `ClusterCommands.isAvailable` asks `GossipDirectory.isSuspected`. The node knows that it has no quorum, but does not gossip that.

**Test.** `OpenRingBugsTest.slotMapNamesCutOffNode`, expected to fail. It checks that input of the map; the simulator has no Redis client.
