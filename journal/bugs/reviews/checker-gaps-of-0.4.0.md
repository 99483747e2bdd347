# Weakened tests and gaps in the checkers of 0.4.0

Status: open, for F1 to F4, F8 and parts of F5.

**Found by** an independent reviewer (a model), in the records of 0.4.0. The rule for each fix: a checker excuses only what it has observed by itself.

| | At 0.4.0 | State |
|---|---|---|
| F1 | The independent check excuses a losing value after any fault that might make a home `DOWN`. | **Open.** `check_saved_value` still does, although the product no longer guesses. The seeds' `SAVED_VALUE` is strict. |
| F2 | It omits full and slow disks, clock skew, relays, power cuts in ring changes, and `recover` or an upgrade under load. | **Open** in that check. [Testers](../../measurements/testers-after-0.4.0.md) covered several of them once. |
| F3 | Seeds omit thread races, TLS and the size limits of repair. | **Open;** the manual lists it. `OmittedDigestsTest` covers the digests by a script, and `MutationTest` detects `JOIN_BEFORE_WRITE_BACK`. |
| F4 | `fault-test` reached 73% once, and `RollingUpgradeIT` failed once. | **Open.** Neither was examined for this entry. |
| F5 | P9 excused any missing record if the product's `mayRefuseRecovery` had been true. | **Narrowed.** `CapacityObserver` must have seen that run short of memory or disk space. The run must also have asked the third home about that key, or a home must have been `DOWN`. |
| | `AVAILABILITY` excuses a record that grew at its attempt. | **Kept:** the checker observes that growth itself. But a table counts as nearly full with 1 MiB free, as every limited table of the seeds is. |
| F6 | `CutoffChecker` believed "does not fit", and the cause of an abstention. | **Fixed.** `AbstentionChecker` requires the named shortage on the named nodes, or a later time in a clock, a record or a write. A cut-off's memory has a margin of 1 MiB. |
| | `SAVED_VALUE` excused any change of homes. | Already fixed: only a recovery that loses a home of that partition counts. |
| F7 | Five tests were loosened. | **Bounded anew;** see below. |
| F8 | Overload tests have free handshakes, three race scripts left CI, and failure detection was last measured before 0.3.0. | **Open,** except that some load tests charge handshakes (`CpuCosts`). |

## What the checkers now detect

| Mutation | Before | Now |
|---|---|---|
| `CATCH_UP_ENDS_AT_ONCE` with `DISK_IS_ALWAYS_FULL`, on a full and on a free disk | Neither | P9, in `FullDiskCatchUpTest` |
| `CUTOFF_ALWAYS_HAS_LATER_TIME`; `CUTOFF_NEVER_FITS` | 0 of 4 seeds each | C4 in 2 of 4 each; `CutoffMutationSeedsTest` |
| No result fits (a temporary edit of `Transfer.admitRecords`) | 0 of 3 seeds | C4 in 1 of 3 |

With these checkers, seeds 1 to 200 and 910001 to 910200 passed. One run of the first 200 had 205 abstentions and 12 omitted records.

## The loosened tests

Each mutation was a temporary edit.

| Test | New bound | Measured | Mutation that fails it |
|---|---|---|---|
| `BatchingPolicyTest` | No commit waits over the manual's 10 ms. The earlier bound followed the constant. | | An interval of 11 ms, which the other cases pass |
| `BackgroundBudgetTest` | A copy lets a live commit take 12 ms on a fast disk, and 55 ms on a slow one. | 11 and 52 ms | A target of 60 instead of 40 ms, which the other cases pass |
| `WatermarkTest` | 560,000 instead of 640,000 bytes, and 180,000 scanned records | 519,870 and 146,238 | None that the earlier bound passes was tried. |
| `CopyMutationSeedsTest` | Each skipped seed must pass without the mutation. | | None |
| `CutoffIT` | It still repeats a late command. `CutoffTest` requires the listing on every node within 2 s of virtual time. | 0.6 s | Waiting out the timeout for reports that have all arrived |
