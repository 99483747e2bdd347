# A dead letter that was written quickly killed the task

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. On two busy CPUs, a task failed with "Cannot write to the dead letter topic" although the topic took every record, and dead letters were duplicated.

**Cause.** Connect's reporter replaces a finished send by a successful future, so the sink took three finished sends in a row for a failure.

**Fix.** `DeadLetterProducer` writes the consumed record with Connect's headers and producer settings, and has the real result of each send. More attempts would only have made the race rarer.

**Cost.** A second producer for each task. Connect's error metrics and `errors.log.enable` no longer cover the sink's own rejects; its bean and log do.

**Tests.** `SinkPipelineTest.deadLetterWriteThatSucceedsAtOnceIsConfirmed`; `KafkaSinkIT` reads the headers.

**Results.** The script and its control passed 3 of 3 runs each. Each had 760,000 to 1,160,000 invalid records. Four had exactly as many dead letters; two had fewer when the script ended, 3 s after its load. The tests were not run on the old code.
