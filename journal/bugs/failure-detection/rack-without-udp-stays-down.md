# A rack without UDP to the others reports no problem

Status: open.

**Found by** an independent tester (a model). After 90 s, both nodes of the rack were `DOWN`, although TCP worked and they stored every write. Since nodes hold leases, which they also request over TCP, they are `BUSY` instead.

**Cause, by reading.** `NetworkCheck.checkUdp` requires that every path fails, and one to the node's own rack works. So `GossipTunnel` never starts.

**Test.** `OpenRingBugsTest.rackWithoutUdpReportsNoProblem`, expected to fail.
