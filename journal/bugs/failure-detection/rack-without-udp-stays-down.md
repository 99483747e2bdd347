# A rack without UDP to the others reports no problem

Status: fixed.

**Found by** an independent tester (a model). After 90 s, both nodes of the rack were `DOWN`, although TCP worked and they stored every write. Since nodes hold leases, which they also request over TCP, they are `BUSY` instead.

**Cause.** `NetworkCheck.checkUdp` required that every path fails, and one to the node's own rack works. So `GossipTunnel` never started.

**Fix.** `UDP_BLOCKED` is also reported if UDP fails to every co-replica that answers over TCP, in both other racks.

**Test.** `EvictionTest.rackWithoutUdpToTheOthersGossipsOverTcp`. The tester's script exits with 0.
