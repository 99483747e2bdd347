# A delete ruled out the late `--moved` of two copied homes

Status: fixed.

**Found by** an independent storage tester (a model), as a regression of [erasure pulls](../erasure/full-node-keeps-deleted-value.md). Both homes kept their new disk IDs, and their shared partitions stayed unavailable.

**Cause.** A waiting replacement committed in order to erase, and a late move restores the disk ID only at the commit of the clean stop.

**Fix.** A copy that can still declare its move starts no erasure while gossip shows a waiting replacement of one of its co-replicas.
A copy that waits alone erases. If a second home is moved later, that one can declare its move, which restores the quorum.

**Rejected.** Restoring the disk ID after such commits: the higher commit number would hide from the witnesses that the original has run since the copy.

**Cost.** Both homes keep deleted values until they are restarted with `--moved` or replaced. That is a known issue.

**Test.** `CopiedHomeErasureTest.twoCopiedHomesEraseOnlyAfterTheirLateMove`.

The script of the tester and its control were each correct in 6 of 6 runs.

**Since replaced** by [a late move that accepts the commits of an erasure](late-move-fails-beside-dead-home.md), which has no such cost. The test is now `twoCopiedHomesEraseBeforeTheirLateMove`.
It fails with no commit marked, and with the erasure delayed.
