# On full nodes, one reset key stopped the sink's overwrites

Status: fixed.

**Found by** an independent tester of the connectors (a model). An overwritten key stayed at sequence 29 of 150, beside refused new keys and one reset key.

**Cause.** Full homes cause `TIMEOUT` for a reset key, because a home may have applied its first attempt. The sink [evicted refused records](refused-new-keys-block-overwrites.md)
only from a batch whose failures were all `OVERLOADED`.

**Fix.** It evicts unless a record is `UNAVAILABLE`. Evicted offsets still hold the commit.

**Cost.** The records of a replica set that times out for seven attempts are evicted too, and are read again later.

**Test.** `SinkIsolationTest.refusedNewKeysStopNoOverwriteAndAreStoredOnceThereIsRoom` has a case for `TIMEOUT`. The tester's script and its control passed three times each.
