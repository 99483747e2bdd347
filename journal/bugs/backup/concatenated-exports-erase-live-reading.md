# Concatenated exports erased the live readings of keys that were reset twice

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the reset fixes (a model). A file with `1:9000` and `2:5` replaced the live 7 of 1,000 of 1,500 keys.

**Cause.** The first pass wrote every row above generation 0, so the row from between the resets replaced the live reading.

**Fix.** The file's check records the latest reset of each key, and the first pass writes only its rows.

**Cost.** The command holds the file's reset keys in memory. A pipe still needs the newest export first.

**Tests.** `LifeCycleIT.rowFromBetweenTwoResetsDoesNotReplaceALiveReading` failed before the change. The script and its control passed 3 of 3 runs each.
