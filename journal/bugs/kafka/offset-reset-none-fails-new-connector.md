# With the allowed `auto.offset.reset=none`, a new connector failed at every start

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. An added partition fails a task in the same way.

**Cause.** Connect asks the consumer for a partition's position before it calls the task, so the sink cannot supply one.

**Fix.** The setting is refused, at validation and at a task's start. It protected against nothing, because the sink reports a missing or expired offset by itself.

**Cost.** A connector with that setting must change it to `earliest`.

**Test.** `ConnectRequirementsTest.refusesAnUnsafeSettingAtValidationAndAtStart`. The tester's script takes a refusal as a failure of its harness; its adapted copy accepts one that names `earliest`.
