# An imported tombstone erased the new meter's reading

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the reset fixes (a model). The old cluster deleted a retired meter after the new cluster had reset its key. The final export's tombstone
erased the new meter's reading, and blocked it. The cause is in no release.

**Cause.** `Restamper` moved every row with a later receive time into the stored generation.

**Fix.** That rule is deleted. Such a tombstone is superseded. A higher reading that may follow the reset is a conflict, because it could be either meter's.

**Cost.** [The newest row of a cluster without the reset](newest-export-is-superseded.md) is reported instead of saved. So is an old export's reading from the second of the reset.

**Remains.** By reading, a row with the stored generation and no reset time, from release 0.2.0, still counts by its sequence unless it was received before the stored version.

**Tests.** "imported late tombstone" and the higher "row lacks reset" cases of `RestoreOrderTest` failed before the change. The script and its control passed 3 of 3 runs each.
