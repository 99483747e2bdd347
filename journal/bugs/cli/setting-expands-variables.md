# A setting with `${x}` was silently changed

Status: fixed.

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** `data-directory = d${x}` stored the data in `dnull`.

**Cause.** The file and the environment supply picocli's default values, in which it expands variables.

**Fix.** `NodeSettings` refuses a value with `${`. Using it literally would have started a node whose setting 0.2.0 had expanded on an empty directory.
The expansion was never documented, and the changelog has the step.

**Checked.** Arguments on the command line are not default values. `LUMEN_SEED` and `LUMEN_CREDENTIALS` of other commands only name things to read, and an error shows the name that was used.

**Test.** `UsageTest.refusesVariableReferenceInSetting` failed before the fix, and passes.
