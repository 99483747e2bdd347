# One put during a large Java batch exhausted the heap

Status: fixed.

**Found by** an independent tester of the clients' fixes (a model). With 5 M records in flight and 600 MB of heap, an unrelated put ended the I/O thread, and all records got `TIMEOUT`.
With 20 M, the put took 4 s. The cause came with 02a7f382, and is in no release.

**Cause.** To order the put, `UnstartedParts` inserted every unsent key into a hash map, in one task of the I/O thread.

**Fix.** The caller of a batch of 100,000 records or more builds a sorted index, with 12 bytes for each record. Two such batches are compared one part at a time.
The map remains for smaller writes, because thousands of those can wait at once.

| Rejected, by argument | Why |
|---|---|
| Every write waits for a large batch | An unrelated put would get `OVERLOADED`. |
| A Bloom filter | The same for each false positive, and so for most batches. |
| No order for large batches | That is B3 again. |

**Cost.** One sort in each such call, also if no other write follows. It was not measured.

**Test.** `BatchSplitterTest.aWriteDuringALargeBatchAllocatesNothingForEachOfItsRecords` fails if no index is built. `indexedBatchesKeepTheOrderOfSharedKeys` covers each mix of the two indexes.
The tester's script passed 3 of 3 runs; its control and its check of the write order passed one each.
