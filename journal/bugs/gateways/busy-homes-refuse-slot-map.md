# A cluster client could not start while two homes were busy

Status: fixed.

**Found by** the lead developer (a model), in the first full CI run on two cores, of commit 58960712. It took 64 minutes, and this was its only failure; the modules after `lumen-tests` did not run.
Jedis got `CLUSTERDOWN` from a cluster without a fault.

**Cause.** [The refusal of a map of one node](one-node-slot-map-strands-client.md) did not count homes that were `BUSY` or `SUSPECT`. The log does not show which of those they were.

**Fix.** Such a map is computed again with every home that has an address and is not `DOWN`, and refused only if it still has one node.

**Tests.** `ClusterCommandsTest.namesSuspectedHomesIfTheMapWouldHaveOneNode` has the state in which `refusesASlotMapOfOneNode` required the refusal. That test now uses two `DOWN` homes.
