# An old export undid a reset whose key had no reading yet

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the storage and backup fixes (a model). After a reset in a new cluster, a repeated import
restored the old meter's reading, and blocked the new meter. 0.2.0 did not have this case.

**Cause.** `RestorePlan` took every stored marker for that of an interrupted restore.

**Fix.** A marker counts as that only if it is not later than the row. A restore's marker has its row's time.

**Test.** `LifeCycleTest.restoreDoesNotUndoALaterResetOfAKeyWithNoReading`. It failed before the change, and passes now.

**Not confirmed on processes.** This file first claimed 3 of 3 passes of the tester's script, before those runs had ended. Their
results and the script were lost unread.
