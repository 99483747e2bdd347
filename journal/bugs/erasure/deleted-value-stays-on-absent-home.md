# A home that missed a tombstone kept the deleted value in its files

Status: fixed.

**Found by:** an independent tester of histories (a model). `erasure.md` had listed the case of a stopped home.

**Symptom.** A home was cut off for 6 s during a delete, and the key was written again before the repair. 620 s later, its log still had the deleted value.

**Cause.** A home erased only when it stored a tombstone or another generation. This one saw an ordinary overwrite.

**Fix.** Each node knows the last commit that deleted a key of each partition. A repair round first asks each source for that commit (`GET_LAST_DELETE`).
If it is new, and all pulls from that source complete, the node requests an erasure, and stores the commit with the request. The order matters: an erasure before
the pull would copy the deleted value as a live record. A node that has completed no round during two ring changes erases too, because both other homes may be new.

| Rejected | Why |
|---|---|
| Erase after each catch-up and reported gap | Each restart would rewrite the log, and a coordinator that dies reports no gap. |
| Erase after every overwrite | A node with few writes would rewrite its log for ever. |

**Cost.** One small request to each co-replica in each round, and feature level 3. A home cannot tell whether it has seen a source's delete, so with few
writes a lone delete rewrites the log twice instead of once. A co-replica erases only for partitions that it shares, except once after the source's restart.

**Limit.** A full home that refused the key's newer, larger reading kept the old one as a live record. That was [fixed later](full-node-keeps-deleted-value.md).

**Tests.** `ErasureTest.valueLeavesHomeThatNeverSeesTheTombstone` and `valueLeavesHomeWhoseCoReplicasWereReplacedInItsAbsence` fail without the fix.

**On processes.** The script was correct in 3 of 3 runs, and so was its control. The runs took 194 to 198 s.
