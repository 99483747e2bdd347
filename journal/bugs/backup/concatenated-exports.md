# A truncated export was accepted beside a spreadsheet export

Status: fixed.

**Found by** an independent backup tester (a model). The same report showed that an empty export could not be concatenated with
another.

**Cause.** One end mark without totals turned the check off for the whole file, and only a repetition of the first header was
recognized.

**Fix.** A file needs as many end marks as it has export headers or start marks, and may not mix the two kinds of end mark,
because the checksum could not be verified. Any later header sets the columns of the rows after it. The first attempt counted the
first header twice, since the cell reader reads it again.

**Test.** `ExportIntegrityTest.spreadsheetExportDoesNotHideTheTruncationOfAnother` and
`acceptsAnEmptyExportBesideAnotherButNoHeaderWithoutItsRows`. They failed on 0beeb8a, and pass now. The tester's script and its
control each exited 0 in 3 of 3 runs.
