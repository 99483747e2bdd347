# One record that waited for the clock kept other meters' readings in Kafka

Status: fixed.

**Found by** an independent tester (a model), in the fix of [replay-stores-rejected-generation](replay-stores-rejected-generation.md). Beside one reading 25 minutes ahead, up to 24,512 of 60,000 readings that were early by 2 s stayed unstored.

**Cause.** A wait for the clock was treated as a refusal by the homes. The batch became blocked, which marks its replica set as out of room. Other refused records were then evicted, and replayed only after its success.

**Fix.** An early batch makes no attempt and never becomes blocked, so it causes no eviction of others. Early records beyond the limit of refused bytes are evicted too, but apart from the others:
they are replayed when the first of them is writable, rounded up to 10 s. Their replay depends on no other record.

**Rejected,** by reading. A replay after any refused batch succeeds: if records with a long wait fill the limit, no batch with a short wait stays in the heap. A timer for all evicted records: behind full nodes, it rereads hours of records and repeats their dead letters.

**What failed.** The first version timed the replay with the monotonic clock. An existing test steps only the wall clock, and showed that a corrected clock would not have ended the wait. That version also evicted a single record from a small buffer.

**Cost.** An evicted early record is stored up to 10 s late, plus its replay. Each replay rereads from the first to the last evicted record, and repeats those dead letters.

**Tests.** `SinkIsolationTest.recordThatWaitsForTheClockDelaysNoneWithAShorterWait`, `recordThatWaitsForTheClockDelaysNoneThatIsRefusedBriefly`. `recordsThatWaitForTheClockAreStoredWhileMoreOfThemArrive` also passed before; it guards the new replay.
