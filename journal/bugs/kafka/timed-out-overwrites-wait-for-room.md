# On full nodes, overwrites that time out can stay in Kafka

Status: fixed.

**Found by** a tester of [the early eviction](refused-keys-throttle-overwrites.md) (a model), which caused it for a stall of 15 s: about 600 of 3,000 overwrites were missing a minute later.

**Cause.** An evicted record is read again only when no batch of its set is blocked, and a refused new key stays blocked.

**Fix.** The early eviction needs two consecutive refusals that each took under 1 s and had no `TIMEOUT`. `SinkIsolationTest.overwritesThatTimeOutBrieflyOnFullNodesAreRetried` failed before, and the script passes.

**A stall that lasts until the maximum backoff** still evicted overwrites. Records that are evicted after a slow or timed-out attempt now have their own range. It is replayed when the stall ends: a record of the set
that failed twice, last with `TIMEOUT` or `UNAVAILABLE`, is stored or refused. `overwritesAreStoredAfterALongStallOfFullNodes` failed before.

**Cost.** Keys that always time out on full nodes, such as reset ones, are in that range too, so each stall replays them, which delays the set's overwrites.

**Rejected.** Never evicting after `TIMEOUT` would let reset keys
block a full set again. A periodic replay would read a range that grows for hours, and delay new overwrites meanwhile.
