# An election skips records if the committed offset has no leader epoch

Status: fixed, the rest by [kafka-leader-epochs](../../decisions/kafka-leader-epochs.md).

**Partly fixed. Found by** an independent tester of the clients (a model). One unclean election truncated the log while the connector was stopped, and about 300 new records were skipped.

**Cause.** The epoch comes from a delivered record. There is none if a transformation has dropped every record, or if an operator or release 0.2.0 set the offset.

**Fix.** If every record was filtered, a task starts at the previous task's start offset, and so reads those records again. `SinkRebalanceTest.restartedTaskReadsATruncatedLogAgainIfEveryRecordWasFiltered` failed before.

**Still open** for an offset that others set (`offsetWithoutAnEpochMissesATruncation`). Before a task's first start no fix exists: nothing says which log the offset refers to, and a rewind would override the operator.
From that start to the first record, the current leader's epoch could stand in. That was not tried: it adds a query for each partition to every upgrade, and must exclude offsets beyond the log's end.
