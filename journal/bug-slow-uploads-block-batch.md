# Uploads fill the input pool and block other batches

**Partly fixed.** It was recorded by the developer of the [gateway's isolation](gateway-isolation.md) (a model).

**Symptom and cause.** Input is charged as it arrives. Once incomplete requests hold the pool for large input, every other request above 128 KiB
waits. A stalled upload kept its memory for 10 to 20 s in RESP, and for up to 74 s in HTTP, one upload after another.

**Fix.** While others wait for its pool, an upload that may be read, but grows by less than 12 KiB in 2 s, gets the error of its timeout at once.
That is about the rate that RESP always required. Ticks measure the time, so a pause of the node does not count.

**Cost.** While the pool is full, a client that sends nothing for 2 s in the middle of a request has to reconnect and repeat it.

**Still open.** Uploads that are slow but not stalled block others until they end. So do complete requests that wait for a stalled replica set.
The memory is bounded, so each remedy refuses a valid request. A higher minimum rate was rejected by reasoning: collectors on slow links that fill
the pool among themselves now take turns, and would then all fail. Spilling input to disk would refuse nothing, but was not built.

**Tests.** `IsolationTest` and `HttpConnectionTest` each have a case that fails without the fix. `gateway/slow-uploads-block-batch` is expected to fail,
and did in 3 of 3 runs. In its control, with eight stalled uploads, the batch was answered after 2.3, 2.3 and 9.3 s.

**What failed.** The first version closed the connection without a reply, and `BadInputIT` missed its status 408.
