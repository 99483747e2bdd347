# A given-up directory without a readable ring replaced later writes

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

**Found by** an independent tester of the operator's tools (a model), on processes. One byte was damaged in the commit that stored the ring of a given-up disk.
After `recover`, the directory took a new disk ID, replaced its successor, and its old reading replaced a saved one.

**Cause.** The origin of a directory with a new disk ID was the member of its name. Without a stored ring, that was looked up in the cluster's ring, which names the replacement.

**Fix.** The `identity` file lists the former disk IDs, and `DirectoryOrigin` takes the latest one that has been a member. The node exits and keeps its files, at every start.
Without a stored ring, a replaced origin is refused too, because a recovery of release 0.2.0 leaves no mark. The name decides only if the identity was lost,
and without a stored ring only if no former member had it. Dropping the records was rejected: they may be a last copy.

**Cost.** Up to 272 bytes in `identity`, which release 0.2.0 ignores. After a recovery, a member must start empty if it has lost both its identity and its ring and a former member had its name.
So must a directory that took its disk ID under release 0.2.0, has not joined with it, and has missed a recovery.

**Limit,** from reading. A directory that has lost both its identity and its ring is not refused after a recovery that release 0.2.0 has ended.

**Tests.** `DirectoryOriginTest.givenUpDirectoryWithoutItsRingIsRefusedAtEveryStart` fails without the fix. Its other tests show that damaged members still rejoin.

**On processes.** With the fix, the directory was refused in 3 of 3 runs of the tester's script, and in its control.
