# An export wrote rows that made the import reject it

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). An export during or just after a partition exited 0 with
rows such as `key,-1,`, and the import then refused the whole file.

**Cause.** A key that a timed-out write had left on one home was listed by one quorum and read as absent by another. `scan`
removed such entries, but `scanVersions` did not.

**Fix.** The page drops them for both. The import counts such a row of an existing export in the checksum, and skips it, so those
backups restore.

**Test.** `LifeCycleTest.scanOfVersionsOmitsAKeyThatItsReadDoesNotFind` and `VersionCellsTest.skipsTheRowOfAnAbsentKey`. They
failed on 0beeb8a, and pass now. The tester's script and its control each exited 0 in 3 of 3 runs.
