# A JSON Lines export of 0.4.0 with one future generation restored nothing

Status: fixed.

**Found by** an independent tester (a model). The CSV export of the same cluster restored all other rows.

**Cause.** The [earlier fix](future-generation-makes-backup-unrestorable.md) recognized an export's row by `lumen_export`, which 0.4.0 omits in unmarked JSON rows.

**Fix.** `lumen_received_at` identifies one too.

**Test.** `ImportTimeTest.futureGenerationOfAnUnmarkedJsonRowFailsOnlyThatRow`. The report's script exits with 0.
