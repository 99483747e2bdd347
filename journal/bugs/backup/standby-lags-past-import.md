# A standby that lags past the import of a reset undoes it in a failback

Status: fixed by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the import fixes (a model), in 2 of 2 runs. The standby imported the primary's reset, and then received the old meter's 9000 over RESP. Its export replaced the primary's 5.

**Cause.** In the standby this is [a resent reading](../versions/resent-reading-undoes-reset.md): the write has no generation, so it enters the new one, with the exact reset time.

**Open; no rule of the import can fix it.** If the new meter had really sent 9000 to the standby, both clusters would hold the same bytes, and the failback would have to store the row.

**Test.** `RestoreOrderTest.rowOfALaggingStandbyReplacesTheNewReading`, expected to fail.
