# An import merged distinct meters into one key

Status: fixed.

**Found by** an independent backup tester (a model). The cells `north:1`, `7` and `north`, `1:7` both became `north:1:7`. A
rounded key such as `9.9E+17` was refused only with a column option.

**Cause.** Key cells were joined with a colon that they could contain.

**Fix.** Only the last key cell may have a colon, which makes the join injective. Rounded keys, now also `9.9E17` and `9.9E+017`,
are refused in every CSV file without `key_encoding`.

**Cost.** A file with colons in an earlier key column must be given a joined key column.

**Test.** `ColumnMappingTest.onlyTheLastKeyCellMayContainTheSeparator` and
`ExportIntegrityTest.rejectsARoundedKeyUnlessTheFileStatesEncodings`. They failed on 0beeb8a, and pass now. The tester's script
and its control each exited 0 in 3 of 3 runs.
