# `export --keys` accepted rounded keys, and exported nothing

Status: fixed.

**Found by** an independent tester (a model). A spreadsheet had saved 200 keys as `9.90000E+17`. The export was empty, reported one absent key, and exited with 0.

**Cause.** `KeyFile` lacked the import's check, and merged the equal lines.

**Fix.** It has that check, and reads `="0042"` as the import does. Other changes, such as added apostrophes, cannot be told from a key,
so the export fails if the cluster has none of the listed keys.

**Tests.** `KeyFileTest`, and `BackupIT.exportOfListedKeysFailsIfNoneIsStored`. **Cost.** A list of only unknown keys is now an error.
