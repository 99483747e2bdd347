# A home that kept pausing for under 30 s stayed a home

Status: fixed.

**Found by** a developer (a model), while deriving the rules of eviction. A process that is stopped for 25 s and runs for 1 s, repeatedly, was never `DOWN` and never `SLOW`.

**Cause.** [Every pause was left out](recurring-pauses-evict-node.md) of the comparison of copies, whatever its length.

**Fix.** Only pauses below 15 s, one reporting period, are left out. A longer one counts as one late window, so the node is `SLOW_CPU` after about four of them.

**Limit.** A node that keeps up for about 6 s between such pauses cancels them, as it does after a partition.

**Test.** `SlowStateLoadTest.homeThatIsPausedForMostOfEachReportingPeriodIsSlow` fails without the fix.
