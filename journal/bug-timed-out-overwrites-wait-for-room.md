# On full nodes, overwrites that time out can stay in Kafka

**Partly fixed. Found by** a tester of [the early eviction](bug-refused-keys-throttle-overwrites.md) (a model), which caused it for a stall of 15 s: about 600 of 3,000 overwrites were missing a minute later.

**Cause.** An evicted record is read again only when no batch of its set is blocked, and a refused new key stays blocked.

**Fix.** The early eviction needs two consecutive refusals that each took under 1 s and had no `TIMEOUT`. `SinkIsolationTest.overwritesThatTimeOutBrieflyOnFullNodesAreRetried` failed before, and the script passes.

**Still open** for a stall that lasts until the maximum backoff (`overwritesWaitForRoomAfterALongStallOfFullNodes`). The committed offset waits for those records. Never evicting after `TIMEOUT` would let reset keys
block a full set again. A periodic replay would read a range that grows for hours, and delay new overwrites meanwhile.
