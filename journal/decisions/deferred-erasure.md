# A ring change erases only after a delete

Status: current.

**Problem.** Each ring change made every affected node rewrite its log, which [saturated slow disks](../bugs/erasure/join-erasure-saturates-slow-disks.md).
A former home erased because later deletes do not reach it. A remaining home erased because a new co-replica reports no earlier delete.

**Decision.** Both now defer the erasure until the cluster has a delete that they have not covered.

- The *delete epoch* is the highest ring epoch in which any node has stored a delete. Heartbeats spread its maximum and every node stores it, so it
  survives the replacement of both homes that stored the delete.
- A node's *covered epoch* is the lowest epoch of its co-replicas in its last complete round of repair. As a new home it falls back to epoch 1, because a copy can bring a value that a stale source still has.
  It does not rise while the node [still has records of other homes](../bugs/erasure/late-drop-keeps-a-deleted-value.md).
- A deferred erasure is due when the delete epoch reaches the covered epoch that the node had at the change. It is stored with the drop.
- Every epoch below feature level 4, and every recovery, counts as having a delete. So there is no second code path for older nodes.
- A copied tombstone of an absent key is no delete. Otherwise each join would repeat all deletes of the past.

| Rejected, by argument | Why |
|---|---|
| A former home polls the new homes for deletes | It needs links to nodes that are no co-replicas, for ever, and a rule for when they do not answer. |
| A new home inherits its sources' last deletes in the copy | It covers the remaining homes, but not the former one. |
| The time of the last delete | A wrong clock would cancel an erasure. |
| One flag: "a key was ever deleted" | Every real cluster sets it in its first week. |

**Cost and limits.** Four bytes in a heartbeat. An epoch is coarse: a delete anywhere in the cluster since the previous ring change, or at any time after this one, causes one rewrite.
A new home rewrites its log once if a key was ever deleted.

**Tests.** `ErasureTest.formerHomeErasesOnlyOnceAKeyIsDeleted` and `oldHomesDoNotEraseForADeleteBeforeThePreviousRingChange`. The two tests of replaced co-replicas pass unchanged.

## Memory of a former home

Dropped records leave holes in every page, and compaction advanced only with commits, by 4,096 slots each. An idle node thus kept its memory for good. It now
continues on a timer: `TableCompactorTest.idleStoreReleasesTheMemoryOfDroppedPartitions`.
