# The sink never read refused records again while writes were slow

Status: fixed.

**Found by** an independent tester of the connectors (a model). 90 s after full or stalled nodes had recovered to an fsync of 300 ms, 7,001 of 10,000 readings were missing.
[An earlier fix](refused-new-keys-block-overwrites.md) caused it.

**Cause.** The replay waited for a poll at which the replica set had no stalled byte, and a write that succeeds after 250 ms is stalled too.

**Fix.** It waits only for *blocked* batches, which have failed until their backoff reached its maximum. Eviction keeps at least one of those.

**Test.** `SinkIsolationTest.refusedRecordsAreStoredWhileEveryWriteIsLate` fails with the fix disabled. Both scripts passed 3 of 3 runs, and their controls 3 and 1.
