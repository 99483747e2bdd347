# After a cancelled reset, an import dropped the key's higher row

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the reset fixes (a model), on real processes. A new cluster had `1:6` after a cancelled `METER.RESET`. The import of a backup with `0:100`
exited with 0 and called the row superseded.

**Cause.** A cancellation raises the generation but sets no reset time, like a reset by 0.2.0. `RestorePlan.isRestoredVersionUnordered` then used the stored version's receive time
as the time of a reset. `followsSameReset` had the converse error: it took the row of a cancelled reset for one of a stored reset with a time, so an old meter's sequence replaced the new meter's.

**Fix.** Without a stored reset time, every higher row that does not show the reset is a conflict, unless the stored version is the reset marker and was not received before the row.
A row without a reset time never matches a stored reset that has one.

**Cost.** The import of a backup from before a reset by 0.2.0 exits with 1 and lists that key, whose reading stays. After a cancellation, the row needs `lumen put`.
A reset ID for "never reset" would order such rows by sequence. It was not tried, because it changes the stored and the exported format.

**Test.** The "cancelled" cases and "0.2.0, late reading" of `RestoreOrderTest`. Two cases with a higher row and no stored reset time now expect `CONFLICT` instead of `SUPERSEDED`:
a cancellation produces the same versions. So does `LifeCycleTest.restoreRecordsTheResetsThatPrecedeALiveReading` without reset times. Its other case had times in the range of
identifiers; it now has clock times, and still expects `SUPERSEDED`. `LifeCycleIT` has the same changes: two imports without a reset time now expect a conflict, and one has clock times.
