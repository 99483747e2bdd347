# A large Java batch that repeats a key overtook an earlier call

Status: fixed.

**Found by** an independent tester (a model) of [the compact key index](concurrent-put-fails-large-batch.md), which caused it. With no fault, 10,000 records of the earlier call got `SUPERSEDED`.

**Cause.** Only the large batch's last part with a key waited for an earlier, smaller batch with that key. The index's own test repeated no key within a batch.

**Fix.** The first such part waits. The other two combinations of indexes look up every record of the later batch, and were right.

**Test.** `BatchSplitterTest.theFirstPartWithARepeatedKeyWaitsForAnEarlierBatch` failed without the fix.
The tester's script passed 3 of 3 runs, and its control one.
