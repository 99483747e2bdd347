# A connector that started during an outage committed past expired records

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. 100 records were produced and expired before Lumen first answered. The task skipped them without a warning.

**Cause.** The first offset needs Lumen's cluster ID, so there was none, and a missing offset counted as no loss.

The fix and its cost are those of [expired-offsets-hide-expired-records](expired-offsets-hide-expired-records.md). A commit with an unknown cluster ID, which the report proposed, is not needed.

**Test.** `SinkRebalanceTest.recordsThatExpireBeforeTheFirstConnectionFailTheTask`.
