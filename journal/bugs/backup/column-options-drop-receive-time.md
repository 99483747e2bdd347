# With a column option, an import ignored `lumen_received_at`

Status: fixed.

**Found by** an independent tester (a model). A late reading got the import's clock, and missed its cut-off, with exit code 0.

**Cause.** Of the unselected columns, only the generation was read.

**Fix.** `UnselectedColumns` passes on the times too, unless `--time-format` supplies them. It costs nothing.

**Test.** `ImportTimeTest.restoredTimeThatIsStillAheadStaysAWriterTime`, which imports with column options.
