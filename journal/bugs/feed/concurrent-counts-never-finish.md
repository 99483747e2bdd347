# Concurrent counts of different feeders hang

Status: fixed.

**Found by** an independent tester (a model). Of 100 concurrent calls of `countSilent`, 13 to 40 returned within 90 s. From 8 threads, all took 16 s.

**Cause.** `SharedCounts` has 8 entries, and evicts a finished result for a waiting query before its own caller has polled. `CountRequest` has no deadline.

**Fix.** An entry stays until its callers have fetched the result, or for 1.5 s after its pass. While all are taken, a caller gets no ticket and polls again, as one of 0.4.0 also does; at its deadline it gets `OVERLOADED`.
A poll's reply counts however late it is, and the next home is polled only while the link is silent.
The first home is not spread by the query's hash: every pass loads all homes, so 24 at once would each take three times as long.

**On processes.** In the tester's script, all 100 calls ended within 5.1 s: with a count, `OVERLOADED` or `TIMEOUT`. That much work exceeds the default timeout.

**Tests.** `QueryDeadlineTest.resultStaysUntilItIsFetchedOrExpires`, `concurrentCountsSucceed` and `countThatGetsNoEntryIsOverloaded`.
