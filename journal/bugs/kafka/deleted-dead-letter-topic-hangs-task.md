# A deleted dead letter topic hung the task

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. One invalid record left the task `RUNNING`, and storing nothing.

**Cause.** Connect gives its dead letter producer unlimited timeouts, and waits for it again before each commit and when it closes.

**Fix.** The sink's own producer has Kafka's default timeouts, and the first failed send fails the task. A restart creates the topic again.

**Cost.** A dead letter topic that is unavailable for 2 minutes fails the task, where it used to wait.

**Tests.** `KafkaSinkIT.deletedDeadLetterTopicFailsTheTaskWithoutCommitting`, `SinkPipelineTest.deadLetterWriteThatFailsAtOnceFailsTheTaskBeforeTheNextWrite`.

**Results.** The script and its control passed 3 of 3 runs each. The task fails after `max.block.ms`. The tests were not run on the old code.
