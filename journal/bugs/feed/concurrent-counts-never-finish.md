# Concurrent counts of different feeders hang

Status: open.

**Found by** an independent tester (a model). Of 100 concurrent calls of `countSilent`, 13 to 40 returned within 90 s. From 8 threads, all took 16 s.

**Cause, by reading.** `SharedCounts` has 8 entries, and evicts a finished result for a waiting query before its own caller has polled. `CountRequest` has no deadline.

**Test.** `OpenQueryBugsTest.concurrentCountsNeverFinish`, expected to fail.
