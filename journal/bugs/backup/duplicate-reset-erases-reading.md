# An import erased a reading if both clusters had been reset for one meter

Status: fixed by [import-of-versions](../../decisions/import-of-versions.md).

**Suspected by** an independent tester of the reset fixes (a model), and reproduced by `RestoreModelTest`. The primary resets a key and saves the new meter's reading. The operator then resets
the standby too. A failback erased that reading, with exit code 0.

**Cause.** Each later reset counted as another replacement of the meter.

**Fix.** A cluster that has imported a reset gives its next one a higher generation. If the later of two resets within 7 days has none, and the version with the earlier one is higher, the row is a conflict in both directions.
The first draft failed `LifeCycleIT.rowFromBetweenTwoResetsDoesNotReplaceALiveReading`, because a reading that cancelled an imported reset rose by only one generation. It now takes that reset's generation.

**Cost.** Two real replacements within 7 days, each reset in another cluster, are reported too.

**Limit.** A second reset with a higher generation has the same rows as a second replacement, and erases what preceded it. The model omits it. It is a known issue, with an expected-to-fail case in `RestoreOrderTest`.
Reporting every second reset within 7 days was rejected, by argument: a second reset is how an operator resolves a conflict.

**Tests.** `RestoreModelTest` failed before the change. `RestoreOrderTest` has the cases "later reset" and "row between resets". It was not run on processes.
