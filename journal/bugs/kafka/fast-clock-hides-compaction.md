# With one fast meter, a task on a newly compacted topic never failed

Status: fixed, unless the homes refuse every new record for some seconds.

**Found by** an independent tester (a model), in the fixes of [compaction-loses-readings](compaction-loses-readings.md) and [full-nodes-hide-expired-records](full-nodes-hide-expired-records.md).
With one clock 90 s ahead, the task stayed `RUNNING`, committed nothing, and logged no cause.

**Cause.** A task that must fail first stores its buffer, and goes on reading while a batch is blocked. Each early reading was a blocked batch, so the buffer never emptied. `CompactedTopics` logged nothing.

**Fix.** Early batches are [no longer blocked](early-record-withholds-others.md). The task therefore pauses, waits only for the records that it has buffered, and fails. `CompactedTopics` logs the cause when it finds it.

**Cost.** That pause lasts as long as the wait of a buffered early record: up to 30 minutes, or 2 hours with future Kafka timestamps. The task is `RUNNING` meanwhile.

**Still open.** If the homes refuse each new record for some seconds, as when the worker's clock is minutes ahead of theirs, the task still keeps running. It stores the records, commits nothing, and now logs why.
Two remedies were rejected, by reading. Failing once the earlier records are stored discards later ones, of which the buffer may have the last copy. Pausing then would stop all overwrites for good if full nodes refuse a later one.

**Tests.** `SinkRebalanceTest.taskOnACompactedTopicFailsAlthoughEveryNewRecordWaitsForTheClock`. `SinkIsolationTest.taskOnACompactedTopicKeepsRunningWhileEveryNewRecordIsRefusedAtFirst` shows the open case.
