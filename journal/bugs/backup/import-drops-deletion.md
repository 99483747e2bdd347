# An import silently dropped the deletion of a new meter's reading

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Suspected by** an independent tester of the operator's tools (a model), and reproduced by `RestoreModelTest` once that no longer excused it.

**Cause.** A tombstone that did not show the stored reset always counted as the old meter's, and was superseded.

**Fix.** It is a conflict under the same conditions as a reading: it is higher, and may follow the reset.

**Cost.** The late deletion of [a retired meter](imported-tombstone-undoes-reset.md) is reported too.

**Tests.** `RestoreModelTest` and one case of `RestoreOrderTest` fail without the fix. It was not run on processes.
