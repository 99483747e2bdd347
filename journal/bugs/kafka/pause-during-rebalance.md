# A pause during an assignment killed the task

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. The task failed with a `NullPointerException`.

**Cause.** The wakeup interrupts Connect's assignment callback before `open`, and the repeated callback has no added partitions. Connect then also lacks a last committed offset for the partition, and would never commit it.

**Fix.** After each poll, `AssignedPartitions` compares the backlogs with `context.assignment()`, and starts a missing partition by a seek, which also restores Connect's offsets. Only creating the backlog, as the report suggests, would not.

**Cost.** See bug-pause-during-revocation-loses-records.md.

**Tests.** `SinkRebalanceTest.partitionThatConnectNeverOpenedStartsAtItsCommittedOffset`.

**Results.** The script and its control passed 3 of 3 runs each. The script also passed once on Kafka 3.6.2 with Java 17. The unit tests fail with the fix disabled. In a load of 16 pauses and resumes during slow rebalances of three tasks, no record was lost and no task failed, with the range and with the cooperative assignor (one run each); on 0.2.0, tasks failed in both.
