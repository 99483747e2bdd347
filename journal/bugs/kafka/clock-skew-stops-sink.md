# While each record was refused for a few seconds, the sink stored few of them

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. The ingest machine's clock was 130 s ahead, so the homes refused each stated time for 10 s. Most meters had no reading for as long as the producer ran.

**Cause.** Refused records are evicted, and were replayed only once their replica set had no blocked batch. New records kept it blocked. Records that [wait for the clock](replay-stores-rejected-generation.md) would have starved alike.

Eviction also kept whichever record was blocked last, so none stayed until it was accepted.

**Fix.** The record that stays is one of the oldest blocked batch. A stored record of a blocked batch also starts the replay. It does not while the set still has gaps, because requeuing interrupts a running replay.
The second change alone did not move the test's offset.

**Cost.** Nearly full nodes that accept a refused key now cause a replay of the evicted ones, in the usual time slices.

**Test.** `SinkIsolationTest.evictedRecordsAreStoredWhileEveryNewRecordIsRefusedAtFirst`.
