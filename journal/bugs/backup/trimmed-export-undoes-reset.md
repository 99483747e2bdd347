# An export without its receive times undid a reset

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the reset fixes (a model), on real processes. An old `--spreadsheet` export without its last two columns imported with exit status 0,
and replaced the new meters' readings with the old meters' reading and tombstone.

**Cause.** [An earlier fix](spreadsheet-rows-dropped-for-reset-keys.md) made every row without a receive time a new write. Before it, such rows were dropped for reset keys. The file does not show which is right.

**Fix.** `TruncationCheck` rejects a row that has an export mark but no receive time. That covers deleted columns, cleared cells and JSON Lines. A file is checked before the first write,
and a pipe fails at its first row unless it was sorted. The error names both remedies: restore the times, or delete `lumen_export` to ask for new writes.

**Cost.** The two rows with a mark cannot become new writes unless the marks are moved or their column is deleted. The exports of prereleases of 0.2.0 need that deletion too.

**Test.** `VersionCellsTest.rejectsAnExportWhoseReceiveTimesWereDeleted`, which replaces the cases that expected new writes from such a file.
