# A home that missed a delete kept the value if one ring change moved both other homes

Status: fixed.

**Found by** an independent tester of the core (a model), on processes. It is a gap in [an earlier fix](deleted-value-stays-on-absent-home.md).

**Symptom.** A home was down during a delete and the key's next write. Both other homes were removed in one ring change. 630 s after its return, it still had the value in its files.

**Cause.** A new home copies only current versions, so it reports no earlier delete. The fallback of `MissedDeletes` required four epochs and an earlier round of repair.

**Fix.** A node stores the epoch of its last complete repair from each co-replica. If a replica set that they share has changed since, the next complete repair from that source requests an erasure.
The epoch is per source, so a round that reaches only the sources of other sets covers nothing. A joint epoch alone does not count, because it keeps the old homes.
A node without space for a newer reading erases once, and again when the reading fits.

**Cost.** After a ring change, each home of a changed set rewrites its log, also if nothing was deleted, and again for a co-replica whose repair completes later.
A rise of the feature level changes every set. A new cluster, or a restart, erases nothing.

**Test.** `ErasureTest.valueLeavesHomeWhoseCoReplicasMovedInOneRingChange` fails without the fix. The tester's script was correct in 3 of 3 runs, and so was its control.
