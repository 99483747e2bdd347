# A new node joined the cluster whose dead member had its address

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** In 5 of 12 starts, a node with correct seeds joined another cluster with the same secret, and answered for it.

**Cause.** A node without a ring took the cluster ID of the first datagram, and co-replicas keep sending heartbeats to a dead member's address.

**Fix.** `ClusterSelector` takes the ID only from a node with a seed's address, from the answer to a request, which such a node sends to its seeds alone, or from a node that it met
before there was a ring. Comparing addresses alone would fail for seeds that are DNS names.

A node that is its own seed accepts any sender after 3 s, or at once if it has no other seed. Otherwise a cluster whose seeds all lost their disks could not
admit them again. So a seed at another cluster's former address can still join that one while its other seeds are down; only separate secrets prevent that.

**Cost.** A replaced disk that is no seed now waits while all its seeds are down. In 0.2.0 its co-replicas' heartbeats found it.

**Tests.** `ClusterIdentityTest`.

**On processes.** The tester's script and its control exited with 0 in 3 of 3 runs each.
