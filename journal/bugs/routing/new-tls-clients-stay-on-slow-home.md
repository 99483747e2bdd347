# New TLS clients stay on one slow home, and fail beside two idle ones

Status: fixed.

**Found by** an independent tester (a model). With one of three nodes at 45% of its CPU time, 200 new clients got over 100,000 errors in 25 s. Release 0.3.0 had none.

**Cause.** A client that meets a handshake backlog forwards through its first home only, and kept doing so while that home paced its senders. With one link, it could not tell one slow node from three.

The simulator showed a second cause. When the first home became unresponsive, the queue was processed once before `LinkPlan` saw that. It found no candidate, and failed every waiting request as `UNAVAILABLE`: 3,730 in one run.

**Fix.** A reply [says whether the co-replicas have spare CPU](../../decisions/slow-homes.md), and the clients then connect to them. That needs feature level 5. The refresh that finds the first home unavailable also opens the other links.
A hedge no longer cancels a standing queue's urgent request for links.

**Test.** `DeferredLinksTest`, with and without a charge for handshakes. With it, 1,970 and 4,550 requests failed without the fix. Another case has three slow homes, whose clients must keep one link. The tester's script then had no error.
