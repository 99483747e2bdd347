# A former home that dropped a partition late kept a deleted value

Status: fixed.

**Found by** a [review](../../decisions/review-of-changed-tests.md) of the [deferred erasure](../../decisions/deferred-erasure.md). No release has the bug.

**Symptom.** A home misses a delete in the joint epoch of a join, and loses that partition. No quorum of the new homes answers its polls until it has completed a
round of repair under the final ring. It then drops the partition, but the value stays in its log until another key is deleted.

**Cause.** That round raised the covered epoch above the delete's epoch, although a round covers only the node's own replica sets. The drop then deferred its erasure to a later delete.

**Fix.** The covered epoch does not rise while the store has records of other homes.

**Test.** `ErasureTest.formerHomeThatDropsLateErasesADeleteThatItMissed` fails without the fix. A first version, which deleted all keys, passed without it,
probably because the tombstones of the node's remaining keys raised the delete epoch.
