# Two values of one version were both `SAVED`

Status: fixed as reported; open for a write that overlaps a higher one of its own client.

**Found by** an independent tester (a model). One connection pipelined sequences 1 and 2, and another 2 and 3 with other values. Both got `SAVED` for sequence 2, with no fault.

**Cause.** A chain turns the verdict `SUPERSEDED` into the outcome of its cover if its own later write may have overtaken. It assumed that for every covered write, even if no later one existed.

**Fix.** The chain keeps the highest version that it has sent after each write, and infers only below that. No message is added.

**Tests.** `WriteChainTest.aCoveredWriteIsSupersededUnlessALaterHigherOneWasSent`; `WriteChainModel` fails at seed 4 without the fix. Two scripted tests of `WriteChainTest` expected the inference without
sending the higher write, and now send it. The simulator and `check-history` report two `SAVED` values, unless the history shows such an overlapping higher write.

## What remains

A client sends `2 x` and, before its verdict, 5. After the cover, another writer saves `2 y` and 3. Then `2 x` is `SAVED` too, although no read returns it. Seed 1 has two such values. The test is
`WriteChainTest.infersSavedForAWriteThatAnotherWriterSupersededBesideALaterOne`.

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

That argument covers only a real overtaking. The case with the other writer's 3 could be fixed if a vote named the version that superseded the record, which changes the apply step, votes and forwarded replies. That was not tried.
A home cannot look that version up afterwards, because 5 usually follows in the same frame. Nor does "no attempt was repeated" exclude an overtaking: a read can write 5 back before the frame arrives.
