# A silent scan that went on after a failure omitted keys

Status: fixed.

**Found by** an independent client tester (a model). An iterator whose `hasNext` was repeated after a `LumenException` ended
normally with 5,000 to 10,000 of 60,000 keys.

**Cause.** `ParallelScan` removed a page from its queue before it awaited it, so a failure dropped the rest of that range.

**Fix.** A failed page is requested again, and leaves the queue only for its successor. `scan` already repeated its page.

**Test.** `ParallelScanTest`. It failed on 0beeb8a, and passes now. The tester's script and its control each exited 0 in 3 of 3
runs.
