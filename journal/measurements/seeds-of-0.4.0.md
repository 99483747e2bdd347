# Seeds before release 0.4.0

Status: current.

**On the final code, d75f7d36, 1 of 2,000 new seeds fails**, and 2 of the last 10,000. Each range ran because the product had changed. Seed 130492 is a known issue, which delays a starting node by 2 s.
In seed 160231 (`LIVENESS`), a node with long pauses of its event loop was evicted as `SLOW`, and then waited the documented 30 minutes to rejoin. Whether that verdict or the checker is wrong was not determined. No seed showed a loss or a wrong answer.

## Additions

**Divided catch-ups.** A catch-up is divided between its two sources from 100,000 records, and a seed has a few hundred. `NodeEnvironment` now carries that threshold, and half of the seeds set it to 0.
`SeedRangeFixture` fails if no seed reaches a half-complete catch-up.

**The epoch fence of parallel phases.** Seeds sent stale requests through these phases, but a missing fence showed only if it went on to lose a write. `FenceChecker` now compares the homes in the node's ring with those in
the sender's, for every request that a phase takes.

| Mutation | Seeds that fail before | After |
|---|---|---|
| `NO_PARALLEL_EPOCH_FENCE` | 1 of 120 (P2) | 8 of 40 (`EPOCH_FENCE`) |
| A node votes after one half: `CatchUp.Task.finish` passes the ring's whole replica set to `markCaughtUp` | Not run; no seed divided a catch-up | 3 of 40 (P9) |

The second was a temporary edit. It is not in `Mutation`, which can only replace a method's result with a constant.

**Delayed write-backs.** Half of the returning directories now have their `WRITE_BACK` frames held for up to 30 s, and V4 is also checked when the join begins. That is not sufficient: 40 recovery seeds passed with
`JOIN_BEFORE_WRITE_BACK`. Only 8 of 30 such seeds have a directory that rejoins, and it must also hold a version that no other disk has. `MutationTest` detects that mutation with a script.

## Ranges

Each was run with `scripts/simulate --first N --count C`. A seed takes 4 to 6 CPU-seconds on a busy machine. A range that was stopped for a later commit is listed up to its last progress line.

| Commit | Seeds | Failed |
|---|---|---|
| 323352f1 | 90001 to 92000 | [90570 and 91015](../bugs/recovery/rejoin-precedes-write-back.md) |
| 0f5d54da | 100001 to 101000 | None |
| 4acbead7, before a rebase | 102001 to 102040 | None |
| The first two additions, before a rebase | 103001 to 103150 | None |
| bdc43dde | From 104001, stopped before 104500 | None |
| Two drafts of the third addition | Every tenth of 110000 to 110890, and of 111000 to 111790 | None |
| 12a573d4 | 105001 to 105500 | None |
| f6492eb3 | 107001 to 107600 | None |
| 2345ae4f | 113001 to 113500 | [113200](../bugs/routing/send-interval-starves-a-queue.md), fixed |
| c78fc5fa | 120001 to 122000 | None |
| 0f35e788 | 130001 to 132000 | [130492](../bugs/restart/reset-restarts-the-witness-timeout.md), open |
| 01966a18 | 140001 to 142000 | None |
| e6ae5ea7 | 150001 to 152000 | None |
| d75f7d36 | 160001 to 162000 | 160231, undiagnosed |
