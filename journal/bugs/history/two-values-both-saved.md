# Two values of one version were both `SAVED`

Status: fixed, unless the write's own higher one really overtakes it.

**Found by** an independent tester (a model). One connection pipelined sequences 1 and 2, and another 2 and 3 with other values. Both got `SAVED` for sequence 2, with no fault.

**Cause.** A chain turns the verdict `SUPERSEDED` into the outcome of its cover if its own later write may have overtaken. It assumed that for every covered write, even if no later one existed.

**Fix.** The chain keeps the highest version that it has sent after each write, and infers only below that. No message is added.

**Tests.** `WriteChainTest.aCoveredWriteIsSupersededUnlessALaterHigherOneWasSent`; `WriteChainModel` fails at seed 4 without the fix. Two scripted tests of `WriteChainTest` expected the inference without
sending the higher write, and now send it. The simulator and `check-history` report two `SAVED` values, unless the history shows such an overlapping higher write.

## Votes name the superseding record

That left a case with no fault. A client sends `2 x` and, before its verdict, 5. After the cover, another writer saves `2 y` and 3. Then `2 x` was `SAVED` too, although 3 had superseded it, and not 5.

At feature level 5, a `SUPERSEDED` vote has a 31-bit fingerprint of the stored record, and a coordinator passes the first one on. The chain infers only if that is one of its own later writes.

| Decision | Why |
|---|---|
| The apply step takes it | A later lookup finds 5, which usually follows in the same frame. |
| It covers the value | Two writers of one meter send the same sequences, so `3 y` must not pass for the client's own `3 x`. |
| A vote without one permits the inference | Below level 5, a sole writer keeps its outcomes. |

**Cost.** 4 bytes for each superseded record in a vote or a forwarded reply, and one map entry for each overlapping write. A saved record's path in the node is unchanged. No time was measured.

**Tests.** `WriteOrderTest.onlyOneValueOfAVersionIsSavedBesideAHigherWrite`, direct and forwarded, and `WriteChainTest.aWriteThatAnotherWriterSuperseded*`. `WriteChainModel` now accepts an inferred `SAVED` only after a real overtaking.
`ParallelAccessTest` compares the fingerprints of threads with those of the event loop.

## What remains

Another writer saves `2 y` after the cover, and 5 reaches a home before `2 x`, by a hedge, a resend or a write-back. A node has one chain for all its connections, so 5 may come from another one.
The simulator had excused only the same connection, and so reported that case in 1 of 500 seeds (810109); it now takes the router. The test is `WriteChainTest.infersSavedForAnOvertakenWriteWhoseVersionAnotherWriterHasSaved`.

While homes keep only a key's highest version, no rule is exact. Compare two executions, in which the homes apply `2 x` and 5, the replies are lost, and the client sends both again:

1. There is no other writer. The order of the calls requires `SAVED`, as `WriteOrderTest` checks with connection resets.
2. `2 y` was saved just after the cover. `2 x` must not be `SAVED`.

The homes end in the same state, and the client gets the same replies. So one of three properties must go:

| Option, by reasoning | Loses |
|---|---|
| Send 5 only after the verdict of `2 x` | A hot key gets one write for each commit, and most calls take two commits. |
| Never infer `SAVED` | A sole writer's rising sequences get `SUPERSEDED` after a hedge or a lost reply. |
| **Infer** | Two writers that break the contract, at the same time, can both get `SAVED`. |

The first two were tried, as one changed line each:

| Option | Result |
|---|---|
| A write that its cover shows as new keeps `needsCover` until its verdict | With 16 meters of 200 writes/s among 20,000 writes/s, the write p50 rose from 16 ms to the 5 s timeout, and 30,806 requests failed instead of none (one run each, on 3 CPUs). |
| `recordVerdict` never turns `SUPERSEDED` into `SAVED` | 5 of the 19 cases of `WriteOrderTest` fail: a sole writer gets `SUPERSEDED` on slow links, and in its comparisons with sequential execution. |

The argument assumes that homes keep no other state. A cover that reserved its versions on a quorum would refuse `2 y` instead. It would have to be durable, and so cost the commit that the chain exists to avoid.
