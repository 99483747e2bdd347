# An import stored shifted cells if a row's last column was empty

Status: fixed.

**Found by** an independent tester of the operator's tools (a model), on real processes: `7001,2026-04-02,1,234.5,` under a header of four columns stored 1, and the command exited with 0.

**Cause.** `CsvCellReader.checkWidth` permitted blank surplus cells, for rows that end with a delimiter. An unquoted delimiter shifts an empty last cell there too.

**Fix.** A row that is wider than its header must be blank after the last imported column, for both CSV parsers. Equal widths of all rows would prove nothing: with decimal commas, every row is shifted.
**Cost:** a file whose rows end with a delimiter, and have text in a later column that is not imported, needs that delimiter in its header too. The manual already listed it as rejected.

**Tests.** `ColumnMappingTest.rejectsShiftedCellsBeforeAnEmptyColumn`, and a case of `FileFormatsTest.namesTheLineOfAnError`.
Each case failed before the fix. The tester's script and its control each passed 3 of 3 runs.
