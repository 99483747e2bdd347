# Three of 2,000 new seeds fail at 02d20bda

Status: open.

**Found by** `scripts/simulate --first 1000001 --count 2000`, which took 6,008 CPU-seconds. None has been traced, and a later commit may change their executions.

| Seed | Invariant | What it reported |
|---|---|---|
| 1000096 | `AVAILABILITY` | A read through node-0 was `UNAVAILABLE` after 0.5 s, although three homes could serve it. |
| 1000615 | `LIVENESS` | Two nodes kept waiting for a ring change to admit them, beside a third that was delayed because its copy had made no progress. |
| 1001275 | C1 | A cut-off had a late value that lost to a `SAVED` one. That looks like [the open bug](../cutoffs/one-rejection-lets-a-cutoff-bill-the-loser.md), but the checker does not excuse it. |

**Test.** None but these seeds.
