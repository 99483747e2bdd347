# Reset keys in a batch got `TIMEOUT` on a healthy replica set

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent core tester (a model): of 1,000 small readings for reset keys that held 64 KiB each, 488 got `TIMEOUT` within 0.3 s.
The [design review](../reviews/design-review.md) had found a second case by reading: another key of the batch waits until the deadline.

**Cause.** `Restamper` learns the generations with one read, which returns the values too, and it never repeated that read for the keys beyond the
result limit. And it began only when every record of the write had an answer.

**Fix.** `PlainOperations.readForComparison` keeps of each stored value only what the comparison needs, so its result has no such limit. Reading
the omitted keys again also passed the tests, and was deleted as redundant. Restamping begins 50 ms after a mismatch, unless the write finishes
sooner. RESP, HTTP and the Kafka sink share this code.

**What remains.** The stored values are still transferred, so hundreds of megabytes of them can use up the deadline. If a reset key's own homes stall
after they have reported the mismatch, the batch's other reset keys wait with it: `StalledResetKeyTest.stalledResetKeyFailsNoOtherResetKey`. That is now fixed too: each replica set is restamped by itself.

**Cost.** One timer for each write that meets a reset key.

**Test.** Both cases of `ResetKeyBatchTest` failed without the fix. The process test and its control passed 3 of 3 runs.

`RestampQueue` has since replaced the delay of 50 ms: it restamps when the reply arrives, for [the order of writes](../gateways/false-superseded-in-pipeline.md).
