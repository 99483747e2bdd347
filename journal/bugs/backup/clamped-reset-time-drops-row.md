# An import dropped a higher row whose reset time was in the future

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Suspected by** an independent tester of the reset fixes (a model), and reproduced in the simulator.

**Cause.** An import clamps a reset time to its own clock. The next row with that reset no longer matched the stored time, and was superseded if it had been received before the stored version.

**Fix.** Such a row is a conflict if it is higher. Storing the future time was rejected, by argument: the Kafka sink would drop the key's records until then.

**Test.** `RestoreOrderTest.higherRowWithAFutureResetTimeIsNeverSuperseded` failed before the change. It was not run on processes.
