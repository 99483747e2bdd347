# An import erased readings that were saved while it ran

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the storage and backup fixes (a model). In a new cluster, 5 to 7% of the concurrent writes
of reset keys read as the backup's sequence afterwards. 0.2.0 did not have this case.

**Cause.** [The fix for restores](restore-replaces-newer-reading.md) read a key, and then wrote its marker unconditionally. It
also kept generations in other clusters, which exposed the race there.

**Fix.** The seal, which had been written meanwhile, binds the reset to the version that was read. A newer write cancels it, and
the row is planned again.

**Test.** `ResetSealTest` covers restores.

**Not confirmed on processes.** This file first claimed 3 of 3 passes of the tester's script, before those runs had ended. Their
results and the script were lost unread.

**Remains.** Below feature level 3 there is no seal, so the race stays until an upgrade is complete.
