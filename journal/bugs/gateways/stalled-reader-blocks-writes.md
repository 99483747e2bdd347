# A client that did not read blocked write batches, and a lone slow reader was evicted

Status: fixed. It is also the entry of `lone-reader-is-evicted`. No release had either.

**Found by** an independent tester (a model), in the [fix of the read reservations](../overload/resp-read-reservation-collapse.md).

**Cause.** That fix gave admitted requests a new wait: for their client to read. The eviction rule did not follow from it.
A write behind such a read kept its share of the write quota for good, and nothing evicted for that quota. And a connection's own waiting read counted as "others wait".

**Fix.** One rule, `Account.holdsAwaitedMemory`: a slow reader is evicted if another connection waits for memory that only this client's reading would release. A closed connection no longer repeats its truncated reads.

**Tests.** `ReadReservationTest.clientThatDoesNotReadIsEvictedOnceItsDeferredWriteBlocksOthers` and `slowReaderThatWaitsOnlyForItselfIsNotEvicted`.
