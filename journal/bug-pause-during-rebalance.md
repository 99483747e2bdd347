# A pause during an assignment killed the task

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. The task failed with a `NullPointerException`.

**Cause.** The wakeup interrupts Connect's assignment callback before `open`, and the repeated callback has no added partitions. Connect then also lacks a last committed offset for the partition, and would never commit it.

**Fix.** After each poll, `AssignedPartitions` compares the backlogs with `context.assignment()`, and starts a missing partition by a seek, which also restores Connect's offsets. Only creating the backlog, as the report suggests, would not.

**Cost.** See bug-pause-during-revocation-loses-records.md.

**Tests.** `SinkRebalanceTest.partitionThatConnectNeverOpenedStartsAtItsCommittedOffset`.
