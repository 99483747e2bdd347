# `putAll` does not name the record that is too far ahead

Status: fixed.

**Found by** an independent tester (a model). One such record rejects its batch of 1,000, and the message has no index or key.

**Cause.** The loop of `RecordLifeCycle.checkClock` does not add its index.

**Fix.** Java's `putAll` and RESP's multi-key writes name the index.

**Test.** `FutureRecordTest`, and the RESP test `invalidTimeRefusesTheWholeCommand`.
