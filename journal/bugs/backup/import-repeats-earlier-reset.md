# An import repeated a reset that preceded the stored reading

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the reset fixes (a model). A meter saved 500 in a new cluster, and a backlog then saved 101 in the old one, which had reset the key before both.
The import replaced 500 with 101. The cause is in no release.

**Cause.** `RestorePlan` compared the stored reading with the row's receive time, not with its reset time.

**Fix.** A reset is repeated only over a version from an earlier second than the reset.

**Cost.** A reading that 0.2.0 exported has no reset time. Over a higher sequence that was received earlier, it is now a conflict.

**Tests.** "stored between reset, row" and "0.2.0, later lower row" of `RestoreOrderTest` failed before the change. The script and its control passed 3 of 3 runs each.
