# Consumer defaults of the worker lost records

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. With `consumer.auto.offset.reset=latest` or `consumer.enable.auto.commit=true` in the worker's file, 600 of 600 records were committed and not stored.

**Cause.** Only the isolation level was checked.

**Fix.** `ConnectRequirements` checks the effective settings: the connector's at validation, and with the worker's at the start of a task, before its
first poll. A configuration of 0.2.0 on a worker with Connect's defaults needs no change. The dead letter producer always has `acks=all`.
The script expects the refusal from the REST call, which cannot see the worker's settings. A copy also accepts a task that fails with
"Set consumer.override." and has committed nothing.

**Cost.** Such a worker needs an override in the connector.

**Tests.** `ConnectRequirementsTest.refusesAnUnsafeWorkerDefaultUnlessTheConnectorOverridesIt`.

**Results.** The script and its control passed 3 of 3 runs each. The unit tests fail with the fix disabled. These runs used the copy; `auto-commit` passed 3 of 3 too.
