# An import skipped the column `time`, so late readings missed the cut-off

Status: fixed.

**Found by** an independent tester (a model). HTTP's JSON has the reading's time under that name. With column options, [`lumen_received_at` was skipped too](../backup/column-options-drop-receive-time.md).
The rows got the import's clock, and the command exited with 0.

**Cause.** The import did not know the name. **Fix.** `time` is a writer's time, in Unix seconds or ISO with an offset. Like `generation`, any other content is an error with
the standard columns, and is skipped with column options, unless the column has both kinds.

**Tests.** `ImportTimeTest.columnNamedTimeIsAWriterTime` and `otherDataNamedTimeIsSkippedOnlyWithColumnOptions`.

**Cost.** A file with local times in that column needs `--value-column value`. Skipping them silently was rejected, because they may belong in a bill.
