# A value that got `CONFLICT` entered a cut-off as a late reading

Status: fixed for the router's own reordering and for copies. After a delayed frame, the key now gets a [conflict marker](one-conflict-fails-cutoff.md).

y is saved with a time after T. x has the same version and a time before T, and z is a higher version. A home that gets x after z no longer has y, so it takes x as a late reading.
With two such homes, or one and a home that had missed y, the cut-off keeps x. There were three ways for x to arrive that late.

| Way | Fix | Test in `CutoffConflictTest` |
|---|---|---|
| The router sends z while x is unanswered, and infers `CONFLICT` for x from the order of the calls (seed 81097). This needs no fault. | It holds higher versions behind a write that *may conflict*: one with another unanswered value, or whose cover or predecessor implies `CONFLICT`. | `omitsARejectedValueThatItsWriterFollowsWithAHigherVersion` |
| Repair or a write-back copies x, and z arrives first. | A superseded copy does not enter the open space. It acknowledges no write, so C2 does not need it. | `omitsARejectedValueWhoseCopyFollowsAHigherVersion` |
| A frame of the write itself is delayed, or the write is repeated and times out. | None | `keepsARejectedValueThatASecondHomeGotAfterAHigherVersion`, expected to fail |

Each fix has a mutation that restores the wrong answer. Rising writes and duplicates overlap as before; only a conflict makes its key's later writes wait, for one round trip.

`WriteChainModel` now checks that a write ends as `CONFLICT` only if the homes have rejected that value. The old router failed that at seed 14. The first fix failed at seed 11, because it
noticed the other value only if nothing else held the write. Seed 79429 then showed an older bug: x was released once z was saved, while y was unanswered, and so could give y a `CONFLICT`.
It now waits for y. All 100,000 seeds pass.

## Why no design gives the exact answer

Compare two executions. In both, the writer first gets `CONFLICT` for x, and z is then saved.

1. A delayed frame of that write reaches two homes. Their replies are discarded.
2. The writer repeats x, which reaches the same two homes. It gets `SUPERSEDED`, as it must after z was acknowledged.

The homes receive the same records in the same order. The cut-off should omit x in 1, and C2 requires x in 2. Only the writer knows which occurred, and it may have crashed.
So a closing can be exact in one of them, or fail in both.

| Not built | Why |
|---|---|
| The router holds z until *every* home has answered the lower version. | A paused home then blocks the key, and another writer's z is not held. The remaining test has three writers. |
| The router reports `CONFLICT` only after all three homes have answered. | A whole batch waits for a paused home, and a hedged attempt can still be in flight. |
| Writes carry an ID, and homes remember the rejected ones. | A home that gets x only after z has rejected nothing. The home that did would need to know which reply the router used. |
| The homes compare their candidates, and drop x if one has rejected it. | That breaks C2 in execution 2. x has also replaced an acknowledged reading in the open spaces. |
| The closing fails if a home has rejected x, and fewer than two took it before z. | This does remove the wrong answer. But it also fails execution 2, which needs no fault: one redelivered record of one faulty meter would destroy the bill of all meters. It needs a mark on each late record, too. |

What remains is a value that the meter did send, with a time before T. It would be the correct answer had it arrived a moment later.
