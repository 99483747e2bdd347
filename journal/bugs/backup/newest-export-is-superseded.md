# The newest export's row was superseded by its generation alone

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent upgrade tester (a model). Cluster A had `1:100` of a reset key. The meter moved to cluster B, which had not counted that reset, and reached
`0:500`. The import of B's export into A exited with 0, and A kept 100. By its manual, 0.2.0 does the same.

**Cause.** Generations of different clusters were compared as if they counted the same resets.

**Fix.** Since 7e6fdf7 the tester's script passes, because its first import [records the reset](two-exports-block-live-meter.md) in B. Without that import,
as after a restore by 0.2.0 or with the write role, the bug still showed. Now:

- A row of a lower generation that was received in a later second than the stored version enters the stored generation, where its sequence counts. `Restamper` decides that from the
  read that already follows a mismatch, so other rows cost nothing.
- If the row's own reset is also later than the stored version, the import repeats it in the next generation. Such a row was superseded by the old meter's higher sequence.

**Cost.** This trusts the nodes' clocks, except for times in the future. A row from before a reset replaces the stored version if a clock that was ahead gave it the later time.
So does an old meter's reading that the other cluster received later, which is [a resent reading](../versions/resent-reading-undoes-reset.md).

**Remains.** If A receives a lower sequence after B received the row, the row is still superseded: `backup/late-reading-supersedes-row`. Comparing with the reset time instead was
rejected, by argument. A cluster that has replayed the topic without the reset exports the old meter's reading with the same order of times and sequences, and that row would block the live meter.

**Tests.** `LifeCycleTest.restoredVersionEntersALaterGenerationOnlyIfReceivedAfterTheStoredOne` and `restoreRepeatsALaterResetOfAClusterThatCountedFewer` failed on 840b102.
The script, its control, and its variant without the first import passed 3 of 3 runs each.

**Later.** The first rule [lost data and was deleted](imported-tombstone-undoes-reset.md). `RestoreOrderTest` has replaced both tests.
