# A pause during a revocation lost one poll of records

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. The connector was paused while its task committed revoked partitions. 500 of 600 records were never stored, and their offsets were committed.

**Cause.** Connect keeps the `WakeupException` of that commit, and throws it after the next poll that returns, whose records it drops. The sink trusted the consumer's position.

**Fix.** `open` and `close` pause every assigned partition until the next `put`, so the dropped poll is empty. A newly assigned partition
has no backlog, and its records are ignored, until `AssignedPartitions` has fetched its committed offset with an admin client and made the consumer seek there.
Pausing alone is not enough: a second wakeup can make Connect skip `open` (bug-pause-during-rebalance.md).

The admin client needs the consumer's broker and security settings, which Connect's API hides. Requiring copies in each connector would
have refused every configuration of 0.2.0, so `ConnectInternals` reads the worker's settings by reflection. The fields are the same in the sources of
3.6.2 and 4.3.1. On a version without them the task fails at its start.

**Cost.** Up to three broker requests after a rebalance, an admin client for each task, and an idle poll every 100 ms. A pause inside a poll of 60 s would otherwise stall the task.

**Tests.** `SinkRebalanceTest.retainedAndAddedPartitionsArePausedUntilThePollOfARebalanceHasEnded`.

**Results.** The script and its control passed 3 of 3 runs each. The script also passed once on Kafka 3.6.2 with Java 17. The unit tests fail with the fix disabled.
