# Leads of the core and history testers

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

Independent testers (models) left these leads on 0.2.0. An outcome without a link or a test is from reading the code.

| Lead | Outcome |
|---|---|
| A conflict or a duplicate also takes effect in a removal, an eviction or a replacement | The fixes of [both](../replication/conflict-applied-during-join.md) [bugs](../replication/duplicate-renews-receive-time.md) apply to every joint epoch. |
| Successive ring changes spread a renewed receive time | [Fixed](../replication/late-copy-renews-receive-time.md): a copy takes the earlier time of its two sources. |
| A read in a joint epoch returns a new home's conflicting value | [Fixed](../replication/conflict-applied-during-join.md): no new home gets that value. |
| Batches of reset keys time out with a small heap, or in the Kafka sink | [Fixed](../versions/reset-keys-batch-timeout.md): the comparison has no result limit, and all interfaces share it. |
| An old meter's write waits in a paused node's socket, and undoes a reset | Real, and [fixed for a pause](../versions/paused-write-undoes-reset.md). A delay elsewhere is a known issue. |
| A node outside the ring keeps deleted values | Real, and [fixed](../erasure/aborted-joiner-keeps-deleted-value.md). |
| A home that has lost an unflushed copy applies a write that gets `CONFLICT` | Real, but no promise is broken: that home lacks the value, as one that missed it does. [The earlier receive time](../replication/conflict-replaces-saved-value.md) then decides. |
| A node that had been paused answered 22 requests with `OVERLOADED` | Not traced. The tester's checker found no refused write applied, so no promise was broken. |
| A Java client's scan needs links to two homes, although its reads and writes are forwarded | Real, and open. `KeyListing` has only the direct path, and forwarding needs a new request type; no fix was tried. The error is explicit. `OpenBugsTest.scanFailsWithoutLinksToTwoHomes` shows it. |
