# A reset that an import overtakes can be answered as saved

Status: fixed by [versions](../../decisions/versions.md).

**Partly fixed. Found by** an independent tester of [the previous fix](cancelled-reset-reported-as-applied.md) (a model), with packet loss and rows that a script wrote: 44 of 96 resets got `OK` and erased nothing.
The fix for [the repeated reset](one-reset-runs-twice.md) caused it; that bug lost a reading after one lost reply, and so was worse.

**Cause.** A record does not say which cluster made its reset. An imported time from the last 5 s looks like that of an overlapping call in this cluster.

**Fix.** A reset that names its version, as over RESP and HTTP, accepts only a time from during its call, and otherwise ends as `TIMEOUT`.

**Open** for the command line and the Java client. The same rule there gave `TIMEOUT` to one of two ordinary concurrent resets, and starting again would erase a reading if the proposer's clock is behind.
An exact fix needs the record to show the decision, which is a change of format.

**Tests.** `ResetSealTest.namedResetIsNotSavedByAnImportedReset`, and the expected failure `resetIsSavedByAnImportedResetOfTheLastSeconds`.
The first failed before the fix.
