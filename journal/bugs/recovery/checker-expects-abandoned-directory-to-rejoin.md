# The simulator expected a directory with an abandoned ring to exit or vote

Status: fixed, in the checker. The product is unchanged.

**Found by** seeds 31620 and 31950 at a99c34ce: `LIVENESS`, "timed out until the returned directory of node-1 exits or votes".

**Cause.** `RecoveryScenario` stops the surviving home, writes to the two others, and then destroys their disks. In both seeds, those two chose an epoch for a cut-off in between.

| Seed | Epoch of the returned directory | Parent of the forced epoch |
|---|---|---|
| 31620 | 5 | 4 |
| 31950 | 4 | 3 |

The recovered ring therefore does not descend from the directory's. The node reported `ABANDONED_RING` within a second, and kept running without a vote.

**Why the checker was wrong.** [The manual](../../../docs/operations/cluster.md#an-old-directory-returns) specifies that result. `SupersededRingTest` and `RepeatedRecoveryScenario` require it for such a ring,
so no implementation could satisfy both them and `ReturningDirectory`. V4 forbids a drop without a write-back, and this node drops nothing.

**Fix.** `ReturningDirectory` compares the two rings itself. If the directory's is no ancestor of the latest, the node must report `ABANDONED_RING`, neither vote nor exit for 30 s, and keep exactly its versions.
Every other directory is checked as before. Both seeds pass at a99c34ce with this change alone.

**Not built.** Such a node could adopt the superseding ring and write its records back, which would save the operator an export and an import.
That breaks the invariant of `RingLearner` that each adopted ring descends from the one before, so it needs a design.

**Test.** `SupersededRingTest.returnedDirectoryWithASkippedEpochKeepsItsRecords`.
