# Seeds before release 0.4.0

Status: current.

## Two additions

**Divided catch-ups.** A catch-up is divided between its two sources from 100,000 records, and a seed has a few hundred. `NodeEnvironment` now carries that threshold, and half of the seeds set it to 0.
`SeedRangeFixture` fails if no seed reaches a half-complete catch-up.

**The epoch fence of parallel phases.** Seeds sent stale requests through these phases, but a missing fence showed only if it went on to lose a write. `FenceChecker` now compares the homes in the node's ring with those in
the sender's, for every request that a phase takes.

| Mutation | Seeds that fail before | After |
|---|---|---|
| `NO_PARALLEL_EPOCH_FENCE` | 1 of 120 (P2) | 8 of 40 (`EPOCH_FENCE`) |
| A node votes after one half: `CatchUp.Task.finish` passes the ring's whole replica set to `markCaughtUp` | Not run; no seed divided a catch-up | 3 of 40 (P9) |

The second was a temporary edit. It is not in `Mutation`, which can only replace a method's result with a constant.

## Ranges

Each was run with `scripts/simulate --first N --count C`. A seed takes about 5 CPU-seconds on a busy machine.

| Commit | Seeds | Failed |
|---|---|---|
| 323352f1 | 90001 to 92000 | [90570 and 91015](../bugs/recovery/rejoin-precedes-write-back.md) |
| 0f5d54da | 100001 to 101000 | None |
| 4acbead7, before a rebase | 102001 to 102040 | None |
| The two additions, before a rebase | 103001 to 103150 | None |
