# Concatenated files were imported under other keys

Status: fixed.

**Found by** an independent tester of the operator's tools (a model), on real processes. The byte order mark of a second file without a header became part of its first key. So did the padding of a later header's rows.

**Cause.** Only the start of the input is checked for a mark, and only the first header for padding.

**Fix.** Both are rejected with their line. Removing the mark would not do, because the quotes of a cell that follows it are already literal.

**Not changed.** After a padded first header, the parser trims every cell, so it cannot see that a later header has no padding. Literal spaces around that part's unquoted cells are removed. The manual now says that the first header decides.

**Tests.** `ColumnMappingTest.rejectsConcatenatedFilesThatWouldChangeAKey`, and a case of `FileFormatsTest.namesTheLineOfAnError`.
Each case failed before the fix. The tester's script and its control each passed 3 of 3 runs.
