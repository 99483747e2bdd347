# A writer's own increasing sequences got `SUPERSEDED`

Status: fixed.

**Fixed** for RESP and HTTP, and within one Java request. [Java's concurrent calls](../client/java-calls-overtake-each-other.md) followed later. That fix also
removed the read budget and the errors at 400 ms which this file describes.

**Found by** an independent history tester (a model): on one connection, 24 of 63,424 increasing writes of reset keys, with no fault. The independent check had seen
it after hedges and ring changes, and the promise and its tests were then weakened.

**Cause.** Each home judges a write on arrival. A hedge, retry or restamp let a later write overtake it, and a resent frame met its own later records.
The outcomes alone cannot be corrected: for "3, then 10", they are the same whether 10 overtook 3 or a 5 was stored.

**Fix.** `WriteSequencer` finds the overlapping writes of a key, and a `WriteChain` holds the later ones.

- One held write waits for its predecessor. With more, the key is read. That result has every version that was acknowledged before their calls, and none of the later writes.
- The rising writes that a read covers are then sent together. If one comes back as `SUPERSEDED` after a later one was sent, the read decides its outcome.
- A write that does not rise waits for the earlier higher or equal one, so the first value of a sequence stays.

Every acknowledged write is still sent and has its own quorum; only `SUPERSEDED` is ever replaced. A mismatched record is restamped when its reply arrives, not at the end
of its request. The gateway's own corrections are deleted, and with them the false `SUPERSEDED` after a failed read.

**Options that lost.**

| Option | Result |
|---|---|
| Send only the highest held write | By reasoning: a skipped delete erases nothing, and an old meter's replay would hide the new meter's reading. |
| Order all calls of a Java client too | 6 of 20 cases of `OverloadTest` failed, the worst with 9,338 writes/s for a limit of 38,000. With the read budget below, 5 did. A client's calls also go to several routers. |
| Read whenever two writes are held | With that option, `SlowCoordinatorLinkTest` got 531 writes/s for a limit of 900. While writes wait for credit, a read now needs 64 held or acknowledged writes. |
| No limit on a key's concurrent reads | In `ResetSealTest`, writes of a sealed key took up to 573 ms and got `TIMEOUT`. A further read now needs 16 writes. Without that limit, the run at 400 ms had no error. |
| Restart a released write's time in its queue | More errors at a one-way delay of 300 ms. |

**Cost.** A hash table insertion and removal for each write; not measured. An overlapping write waits for one more round trip, or two if the read writes back.
While a replica set is saturated, a key with fewer than 64 held writes may get one for each round trip, and the rest can expire as `OVERLOADED`.
One simulated run each, with open-loop writes of 12,000 keys straight into the routers of six nodes whose capacity is about 10,000 writes/s:

| Limit and load | Goodput with the order | Without |
|---|---|---|
| CPU, 2 times; disk, 2 times | 9,613; 9,529 | 10,059; 9,047 |
| CPU, 6 times; disk, 6 times | 9,941; 7,893, with no `TIMEOUT` | 12,341; 9,757, with 6,460 and 8,438 |

On an intermediate commit with this fix, simulator seed 6 violated `GOODPUT`: three gateway nodes got 2,542 of 7,298 possible writes from CPU-bound homes. It passed
without the fix. [The cause was found and fixed later](../overload/held-writes-reduce-goodput.md); the table precedes that.

**Tests.** `WriteOrderTest` compares a node's outcomes with sequential execution, for reset keys, pauses and connection resets. All three fail with the mutation `UNORDERED_WRITES`.
It also requires `SAVED` from the first write at one-way delays of 150 and 300 ms, and has the Java client's case as an expected failure.
At 400 ms it requires only that none is `SUPERSEDED`: 461 of 4,500 writes get `TIMEOUT`, where 1,401 got `SUPERSEDED` without the fix.
The tester's script had no `SUPERSEDED` in three runs of about 20,000 writes, nor in its control. The strict deep pipeline test passed; the independent check's faults were not run.
