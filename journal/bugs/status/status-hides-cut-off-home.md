# The status called partitions healthy while one home received nothing

Status: fixed.

**Found by** an independent tester (a model). With TCP dropped between one node and the other two racks, `status --check` exited with 0, and the node lacked 150 of 150 sampled readings.

**Cause.** Broken links decided only availability. Health looked at each home's own record.

**Fix.** A home that reaches no other old home makes its replica set degraded, and that set's quorum does not make it ready (`ClusterHealth.isCutOff`).

**What remains.** Such a node stays a home; that is `node-cut-off-from-other-racks-stays`.

**Test.** `QuorumEvidenceTest.partitionsOfAHomeThatReachesOnlyItsRackAreDegraded`, with and without UDP, on every other node, in the status and in the metrics.
