# Two groups stayed `DOWN` to each other after a partition

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** Two disjoint replica sets were cut off from each other, and no node ran at the seed's address. After the heal, each kept showing the other as `DOWN`.

**Cause.** Nothing was sent to a `DOWN` node unless it was a co-replica or a seed.

**Fix.** A node that tries the missing seeds in a tick also sends a sync request to one random `DOWN` member. Nodes outside the ring are left out:
their machines may serve another cluster, and an evicted node still sends heartbeats to its former co-replicas.

**Cost.** While a member is `DOWN`, the whole cluster sends about four more datagrams in each heartbeat interval.

**Test.** `GossipTest.healsPartitionBetweenDisjointReplicaSetsWithoutLiveSeed` fails without the fix.

**On processes.** The tester's script and its control exited with 0, three times each.
