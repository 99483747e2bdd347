# An outdated copy kept the partitions that its origin had dropped and regained

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

**Found by** an independent tester of the recovery fixes (a model), on processes. A member's directory was copied during a removal, which was then aborted.
A recovery skipped the member, which later dropped the records and regained the partitions. After a start on the copy, about 850 of 4,000 keys returned records from before the recovery.

**Cause.** `RecoveredPartitions.isMerged` infers a merge if the origin is a home in both the stored and the next ring. That holds only for the original directory, without which the origin regains nothing.

**Fix.** A directory with a new disk ID is refused if it would keep a recovered partition without proof of a merge. It exits with code 3 and keeps its records.
The stored ring is proof if it is the recovery epoch, or if at most one epoch lies between the two and the origin is both an old and a new home in it.
Dropping the partitions was rejected: they may be a last copy.

**Cost.** Such a directory is also refused if its origin did stay a home. It must then start empty, and a later recovery cannot merge it.

**Limit,** from reading. The inference remains for a copy that has also lost its stored ring, and for a restored snapshot that still has the member's disk ID.

**Tests.** In `DirectoryOriginTest`, `copyOfANewHomeIsRefusedAfterItsOriginHasRegainedThePartition` and `copyOfAnOldHomeIsRefusedAfterItsOriginHasRegainedThePartition` fail without the fix.
`copyOfAPermanentHomeRejoinsAfterARecovery` shows that a copy with proof still rejoins.

**On processes.** With the fix, the copy was refused and all keys kept the later record in 3 of 3 runs of the tester's script. In the control, the copy rejoined.
