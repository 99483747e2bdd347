# A RESP or HTTP request could wait for admission without limit

Status: open in part, for input that the node has not read; `AdmissionDeadlineTest.unreadCommandWaitsBeyondItsDeadline` shows that.

**Found by** an independent tester (a model), as part of the collapse of RESP batches: latency rose to 25 s, and the gateway refused nothing.

**Cause.** A request's timeout of 5 s began only once it had its memory.

**Fix.** Each connection has an `AdmissionClock`, which runs while a complete request waits for a quota. The router gets only the rest of the timeout, and after 4 s the request gets `OVERLOADED`.
The last second is reserved, or under sustained overload each admitted request would be nearly expired, and end as `TIMEOUT`. Scans and counts are refused likewise, but keep their own timeout.

**What does not count:**

| Wait | Why |
|---|---|
| In the kernel's or the client's buffers, and for the rest of an upload | The node cannot know its start. It is also the backpressure of a bulk load. |
| For a client that does not read, or for an earlier `PING` or `DBSIZE` | By reasoning, one socket read of 500 alternating writes and `PING`s would otherwise fail on a healthy node. |
| Before the latest admitted read of the same pipeline | Tried and failed: 55 KB of `GET`s ask for up to 320 MB. On one CPU, `SlowReadersIT` then failed, which fits pipelines that were refused although they made progress. |
| For the repetition of a truncated RESP read | It was admitted, and precedes all waiters. |

So a pipelining client that offers more than the capacity still builds its own backlog. A stall no longer holds a request for longer than its timeout.

**Cost.** A request that would have succeeded after a wait of over 4 s now fails.

**Tests.** `AdmissionDeadlineTest` and `RequestAdmissionTest`; four of their cases fail if the clock does not run. `IsolationTest`'s expected failure, a large batch behind requests for a stalled set, now passes.
