# A dead letter with a future timestamp failed the task at every start

Status: fixed.

**Found by** an independent tester (a model), by reading 0.4.0, and then shown on a real broker.

**Cause.** Dead letters kept their timestamps. A Kafka 4 topic by default refuses one that is over an hour ahead, even if the source topic allowed it.

**Fix.** A dead letter's timestamp is at most the worker's clock. The cost is that a future timestamp is only in the source topic.

**Test.** `KafkaSinkIT.deadLetterTopicTakesARecordWithAFutureTimestamp`.
