# A node that reached no peer stayed ready

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). With all packets to its peers dropped, `/health/ready` was 200 while every request got 503.

**Cause.** Readiness depended only on the node's phase and problems, and silent peers change neither.

**Fix.** A node that has voted for five ticks of 1 s without a quorum for any of its partitions is not ready, until the moment it has one. This is
no `Problem`: no peer would hear its gossip, and `QuorumLog` and the partition counts already explain it.

**Cost.** In a larger cluster, the last home of a lost replica set leaves the load balancer, although it could forward requests for other keys.

**Test.** `QuorumEvidenceTest.isolatedNodeIsNotReadyUntilItReachesAQuorum` failed without the fix.
The script and its control passed 3 of 3 runs.
