# With one fast meter, a task on a newly compacted topic never failed

Status: fixed.

**Found by** an independent tester (a model), in the fixes of [compaction-loses-readings](compaction-loses-readings.md) and [full-nodes-hide-expired-records](full-nodes-hide-expired-records.md).
With one clock 90 s ahead, the task stayed `RUNNING`, committed nothing, and logged no cause.

**Cause.** A task that must fail first stores its buffer, and goes on reading while a batch is blocked. Each early reading was a blocked batch, so the buffer never emptied. `CompactedTopics` logged nothing.

**Fix.** Early batches are [no longer blocked](early-record-withholds-others.md). The task therefore pauses, waits only for the records that it has buffered, and fails. `CompactedTopics` logs the cause when it finds it.

**Cost.** That pause lasts as long as the wait of a buffered early record: up to 30 minutes, or 2 hours with future Kafka timestamps. The task is `RUNNING` meanwhile.

**A second case.** If the homes refused each new record for some seconds, as when the worker's clock is minutes ahead of theirs, the task still kept running.
The invariant was too strong: only the records that were buffered when the cause was found must be stored. A task with an empty buffer fails at once, and never reads the later ones.
So the task goes on reading only while such a *required* batch is unfinished. It then pauses, gives the later batches 15 s, and fails. Their offsets are not committed.

That was first rejected, because a later record can also expire while it is buffered. It is then lost like the unread ones around it, and the next start reports it.

**Tests.** `SinkRebalanceTest.taskOnACompactedTopicFailsAlthoughEveryNewRecordWaitsForTheClock`, and `SinkIsolationTest.taskOnACompactedTopicFailsAlthoughEveryNewRecordIsRefusedAtFirst` for the second case.
`taskThatMustFailWaitsForARefusedRecordThatItHadBuffered` guards the required batches.
