# The feed counted the list of a rolled-back run

Status: fixed.

**Found by** an independent tester (a model), by reading; shown only in the simulator.

**Cause.** `ChangeListing` counts its quorum itself. A home could list a version, be rolled back and catch up from a second home, which only then got that version and listed it too. The feed then emitted a version that one disk held.

**Fix.** As in `Round`, a list does not count if another voter has admitted a different run of its disk. It costs another attempt in that case.

**Test.** `ClientExecutionsTest.listOfRolledBackRunConfirmsNoChange`. Its first form passed without the fix, because the first attempt's timeout of 1 s is shorter than the restart.
