# Two provisional reset times pass for the same reset

**Found by** an independent tester of the import fixes (a model), in 2 of 2 runs. A lagging standby and a new cluster each imported the primary's reset, and each reported a conflict.
The standby's export then replaced the new cluster's live reading 7 with the old meter's 9000, with exit code 0.

**Cause.** Both [provisional times](bug-lagging-standby-undoes-reset.md) are 1 ms before the reset, nothing marks them as provisional, and `RestorePlan.followsSameReset` trusts equal times.

**Open; no fix was tried.** The time needs a mark. Parity would do, with even times for real resets, but it moves the time that decides which pending writes end as `TIMEOUT`, and so affects every
reset in a single cluster. A flag bit in the stored time and in the export avoids that, and is the fix to try.

**Test.** `RestoreOrderTest.rowOfALaggingStandbyReplacesTheNewReading`, expected to fail.
