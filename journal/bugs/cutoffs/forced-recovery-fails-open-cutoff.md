# `recover` without a majority failed every partition of an open cut-off

Status: fixed.

**Found by** an independent reviewer (a model), in the manual.

**Symptom.** Four of six disks were lost after a cut-off's time. The two others were homes of the same partitions, and had every reading of those. The whole cut-off failed.

**Cause.** A forced epoch may forget the epoch in which the lost members closed the cut-off, and clients may have read that result. A second closing could differ, by a late reading. So every unclosed cut-off failed.

**Fix.** From feature level 5, the cut-offs stay if some replica set has a quorum among the members that confirm the parent ring. Otherwise every partition has lost two homes, and they fail as before.

- The other members cannot move that set, because a copy needs two of its homes in the joint epoch. They cannot close without it either, because two of its homes must report in the epoch before.
  So they have closed the cut-off in the epoch after the parent, with the parent's attempts, or not at all.
- An open cut-off therefore just continues. Partitions with fewer than two votes fail, as after an ordinary recovery.
- In a closing one, an attempt from before the forced epoch is replaced only if no reporting home has its result. A new attempt needs two votes, and two of the original homes without a result show that it was never final.
  A later ring change copies votes but no unfinished result, so after one, such a partition fails instead.

**Cost.** That closing waits for a slow holder of a result, instead of assigning another attempt.

**Not covered.** A `recover` on both sides of a partition lets each close the cut-off, as it lets each take writes.

**Tests.** Both `CutoffRecoveryTest.openCutoffFailsOnlyThePartitionsThatLostTwoHomes` and `stalledClosingKeepsTheResultsThatPrecedeTheForcedEpoch` fail without the fix. The second also fails if any attempt may be replaced.

**On processes.** With four of six disks erased, 1,000 of 2,000 keys had their reading in the cut-off, and the others gave an error. Without the fix, none had. Each ran once.
