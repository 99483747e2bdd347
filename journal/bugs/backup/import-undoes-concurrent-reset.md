# An import took a concurrent reset for its own

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent core tester (a model), by reading.

**Cause.** A reset is `SAVED` once the key has been reset since its read, by anyone. The import then wrote the old meter's row into an administrator's new generation.

**Fix.** After its resets, the import reads those keys, and writes a row only if the key has the row's reset time. Otherwise it plans that row again.

**Cost.** One more read for each batch that has resets.

**Test.** `ResetSealTest.restoreDoesNotUndoAConcurrentReset` failed on 0ea2bf8. It was not run on processes.
