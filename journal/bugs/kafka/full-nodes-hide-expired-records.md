# With full nodes, expired records paused the sink for good

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. Refused new keys expired in Kafka. The task stayed `RUNNING`, and stored no overwrite of any meter.

**Cause.** A task that must fail for expiry pauses until its buffer is empty, because that may have the last copy of a record. Full nodes never empty it.

**Fix.** It pauses only while no batch is blocked. Otherwise it goes on reading, and the partition's committable offset is frozen. It fails once the buffer is stored.

**Rejected.** Failing at once would discard those last copies, and stop the current readings too.

**Cost.** Until the nodes have room, the loss shows only in the lag, in `ExpiredTotal` and in a warning at each expiry.

**Test.** `SinkIsolationTest.continuousExpiryOfRefusedKeysStopsNoOverwrite`.
