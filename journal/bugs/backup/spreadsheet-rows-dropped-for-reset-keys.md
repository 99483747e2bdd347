# An import dropped new rows of reset keys in or after a spreadsheet export

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the operator's tools (a model), on real processes. The import exited with 0 and called a higher sequence superseded, if the
columns `lumen_received_at` and `lumen_generation` had been deleted, a plain file followed the export, or a line was added to JSON Lines.

**Cause.** `ReadingParser` counted a row of a file with export marks as exported unless the current CSV header had `lumen_received_at`. That rule served
the exports of prereleases of 0.2.0, which had marks but no receive times. [The earlier fix](import-misreads-rows.md) had narrowed it for one form only.

**Fix.** The rule is deleted. As the manual says, a row with neither cell is a new write. **Cost:** the rows of such a prerelease's export are new writes, like those of 0.1.0.
No release wrote that format.

**Tests.** `VersionCellsTest.lineAddedToAJsonLinesExportIsANewWrite` and `rowsBelowAPlainHeaderAfterAnExportAreNewWrites`. An export with marks but no receive times [is now rejected](trimmed-export-undoes-reset.md).
They failed before the fix. The tester's script and its control each passed 3 of 3 runs.
