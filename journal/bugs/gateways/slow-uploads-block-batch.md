# Uploads fill the input pool and block other batches

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Partly fixed.** It was recorded by the developer of the [gateway's isolation](../../decisions/gateway-isolation.md) (a model).

**Symptom and cause.** Input is charged as it arrives. Once incomplete requests hold the pool for large input, every other request above 128 KiB
waits. A stalled upload kept its memory for 10 to 20 s in RESP, and for up to 74 s in HTTP, one upload after another.

**Fix.** While others wait for its pool, an upload that may be read, but grows by less than 12 KiB in 2 s, gets the error of its timeout at once.
That is about the rate that RESP always required. Ticks measure the time, so a pause of the node does not count.

**Cost.** While the pool is full, a client that sends nothing for 2 s in the middle of a request has to reconnect and repeat it.

**Second fix.** Uploads that are slow but not stalled still blocked others until they ended. A higher minimum rate was rejected by reasoning: collectors on slow links that fill
the pool among themselves take turns, and would then all fail. Only reading a socket tells whether its client is fast. So once one connection has held the exemption for two ticks,
each waiter gets one trial, the smallest first: it is read into a reserve while its input arrives fast. A slow one takes little of it, and waits again. Nothing is refused.

That costs up to half the input quota more, within the twice the quota that the resource plan already allows. A failed trial takes up to 0.5 s from the next waiter, and moves its request to the end of the queue.

**Third fix.** Writes for a stalled replica set each got a trial, and then held the reserve. The first keys of a waiting RESP write are already parsed. If their group has waiters for the write quota,
the write would only join those, so it gets just half of the reserve. Nothing is refused. The cost: beside slow uploads, a large write for a saturated set can now wait for the input quota, as in 0.2.0.
The case with 100 senders of `requestsForAStalledSetBlockALargeBatch` failed before it. It was not run on processes.

**Still open.** HTTP bodies are parsed only when they are complete. Such requests for a stalled replica set, large reads, and writes whose first keys mislead can fill the reserve too. Slow uploads [no longer do](slow-uploads-fill-reserve.md). A request that needs over half of the free
reserve waits as before. The memory is bounded and the keys are unknown until a request is read, so a complete remedy refuses valid requests or spills them to disk.
Spilling was rejected by reasoning: it would block the event loop on a hung disk, and put values in files that erasure does not cover.

**Tests.** `IsolationTest` and `HttpConnectionTest` each have a case for stalled uploads. `IsolationTest.slowUploadsDelayNoFastBatch` covers the second fix, and
`requestsForAStalledSetBlockALargeBatch` is the expected failure. The process test, with eight uploads at 64 KiB/s, failed 3 of 3 runs before the second fix. After it, that test and its control passed three times each.

**What failed.** The first version closed the connection without a reply, and `BadInputIT` missed its status 408.
The first trials left an idle connection readable after they ended, so no waiter remained to evict the stalled uploads. Three existing tests failed.
