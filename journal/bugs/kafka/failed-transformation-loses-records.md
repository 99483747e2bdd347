# Records that failed in a transformation, or were only logged, were committed

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. After a crash, 595 of 600 records that failed in a transformation were neither in Lumen nor in the dead letter topic. With `errors.log.enable` and no such topic, the sink's own rejects were dropped too, as the manual allowed.

**Cause.** With `errors.tolerance=all`, Connect discards the future of such a dead letter, and never shows the record to the task.

**Fix.** A connector with transformations, or with a converter that can fail, is refused unless `errors.tolerance` is `none`. From Connect's source, a
stop during a retry drops a record also with `none`, so `errors.retry.timeout` must be 0 there. The sink has its own dead letter producer
(bug-fast-dead-letter-fails-task.md), so its rejects still reach the topic with `none`. Without a topic they fail the task, whatever is logged.
The script's connector is now refused, also in its control.

**Cost.** A record that fails in such a converter or transformation stops the task. An Avro connector with the settings of the 0.2.0 manual must drop `errors.tolerance`.

**Tests.** `ConnectRequirementsTest.acceptsErrorToleranceOnlyIfNoConversionCanFail`, `refusesAnUnsafeSettingAtValidationAndAtStart`.

**Results.** The script and its control passed 3 of 3 runs each. The unit tests fail with the fix disabled. `no-topic` and `log-only` passed 3 of 3. All pass by the refusal.
