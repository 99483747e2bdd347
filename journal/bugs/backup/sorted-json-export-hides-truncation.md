# A sorted JSON Lines export that was cut at a line end imported with exit code 0

Status: fixed.

**Found by** an independent tester (a model), by reading.

**Cause.** Only two rows had `lumen_export`, and JSON Lines has no header. Without both, the file was no export.

**Fix.** Every row has the field, as in CSV. Release 0.4.0 reads such files, and detects the cut too. Files that earlier releases have written cannot be checked.

**Test.** `ExportIntegrityTest.rejectsASortedExportThatIsCutBeforeBothMarks`.

**Cost.** 18 bytes for each row; see the [measurement](../../measurements/import-with-times.md). A filter must now remove the field, as the manual always said.
