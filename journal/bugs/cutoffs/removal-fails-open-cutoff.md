# A removal made an accepted cut-off fail

Status: fixed.

**Found by** an independent tester (a model). Two of six nodes were removed without a warning, and the others then lacked the memory.

**Cause and fix.** [The removal ignored cut-offs](removal-ignored-cutoffs.md), and is now refused.

**Test.** `CutoffCapacityTest.refusesARemovalAfterWhichTheCutoffsDoNotFit`. The report's script exits with 0.
