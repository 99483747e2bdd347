# An import stored keys with a leading space or byte order mark

Status: fixed.

**Found by** an independent tester of the import fixes (a model), on real processes. Both imports exited with 0.

**Cause.** `CsvCellReader.isPadded` was false for a padded header that ends with a delimiter, whose last label is empty. Only files with column options were checked for a byte order mark
at the start of a later record, as after `cat header.csv rows.csv`.

**Fix.** Blank labels do not count against padding. Both CSV parsers reject the byte order mark. A row with an empty `key_encoding` cell is exempt, because an exported key may start with U+FEFF.

**Cost.** A plain file is also rejected if the byte order mark is in a column that is not imported.

**Tests.** `FileFormatsTest.rejectsAByteOrderMarkBeforeARecord`, `exportedKeyMayStartWithAByteOrderMark`, and the cases whose padded header ends with a delimiter.
