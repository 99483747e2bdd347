# A late row in a repeated hour missed the open cut-off

Status: fixed.

**Found by** an independent tester (a model). The import counted the row as superseded by a reading from after the cut-off, never sent it, and exited with 0.

**Cause.** A higher version stands for a lower one only in the live record. `RowMerger` also withheld a superseded row whose generation is a reset count.

**Fix.** The latter row is sent. An ambiguous time cannot be, so it is a conflict if the stored reading is later than a cut-off that is not closed.
Reporting it always was rejected: every file of a year's local times would fail.

**Tests.** `ImportTimeTest.repeatedLocalTimeIsAConflictIfAnUnclosedCutoffMayNeedIt` and `sendsASupersededRowOfACountedGeneration`.

**Cost.** While a cut-off is open, such a row is a conflict even if another row before the cut-off supersedes it.
