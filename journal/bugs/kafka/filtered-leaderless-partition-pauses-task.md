# A partition without a leader paused the whole task

Status: fixed.

**Found by** an independent tester of [the fix for filtered records](offset-without-epoch-skips-records.md) (a model); no release had it. After a restart, the task stored 0 of 100 records of the other partitions in 50 s.

**Cause.** A partition whose last records were filtered, or that has no committed offset, needed its earliest offset. Only a leader answers that request, and its failure kept all partitions paused.

**Fix.** The task omits that request for a partition without a reachable leader. If its start offset has expired, the consumer applies `auto.offset.reset`.

**Cost.** With `auto.offset.reset=none`, an expired start offset then fails the task, [also after a restart](leaderless-start-commits-expired-offset.md).

**Test.** `SinkRebalanceTest.leaderlessPartitionStopsNoOther` failed before.
