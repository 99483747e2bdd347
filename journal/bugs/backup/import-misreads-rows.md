# Four inputs that an import misread or rejected

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). (1) A row added to a spreadsheet export was dropped if its
key had been reset. (2) `24:00` with `kk` was the start of the day. (3) A 0.1.0 export that was cut after its last comma stored
base64 as text. (4) An export sorted together with its header was called truncated.

**Cause.** (1) Every row of an export counted as exported. (2) The JDK reads it so. (3) The row had all its cells. (4) The rows
above a header are skipped as titles.

**Fix.** (1) In a file with receive times, a row without one is a new write. (2) It is refused as ambiguous. (3) A last row with
an empty `value_encoding` needs its line end. (4) The manual's promise
was narrowed, as the tester proposed, to sorting below the header, because a pipe cannot be read before its header. An independent reviewer
(a model) saw that a sorted spreadsheet export, which has no totals, would lose the rows above its header. Such rows are now refused by name
(`ExportIntegrityTest.rejectsARowThatASortHasPutAboveTheHeader`, which failed before).

**Test.** `VersionCellsTest.rowAddedToASpreadsheetExportIsANewWrite`, `TimeFormatTest` and
`ExportIntegrityTest.acceptsAnUnmarkedExportUnlessItEndsInsideAValue`. They failed on 0beeb8a, and pass now. The tester's script
and its control each exited 0 in 3 of 3 runs. That does not cover case 4: the rows that sorted before the header are now refused
earlier.
