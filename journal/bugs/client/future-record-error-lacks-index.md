# `putAll` does not name the record that is too far ahead

Status: open.

**Found by** an independent tester (a model). One such record rejects its batch of 1,000, and the message has no index or key.

**Cause, by reading.** The loop of `RecordLifeCycle.checkClock` does not add its index.

**Test.** `OpenQueryBugsTest.futureRecordErrorLacksItsIndex`, expected to fail.
