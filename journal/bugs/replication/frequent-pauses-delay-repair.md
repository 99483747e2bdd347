# A node that was paused half of the time did not converge in 10 minutes

Status: fixed.

**Found by** an independent tester (a model). A home missed 30,000 keys of 4,000 bytes, and then paused for 0.7 s in every 1.3 s. After 600 s it lacked 4,200 of them.

**Cause.** The minimum rate moved a whole store in 8 minutes *of running time*. Each step was spaced from the previous one, so time lost in a pause was never made up.
The home's pauses also count as gaps, which keep its repair at that rate. A catch-up on a slow disk had the same fault.

**Invariant.** The minimum rate covers the remaining cost in the remaining time. The earlier fixes, of [the rate's size](repair-exceeds-ten-minutes.md) and of
[interrupted pulls](repair-starves-under-short-pauses.md), each removed one way to lose time. This one does not ask why time was lost.

**Fix.** `BackgroundBudget` has a deadline, 9 minutes after the previous complete round of repair or the start of a catch-up. The rate is at least the former one, and at most 32 times that.
Work that has stalled for 9 further minutes gets a new deadline, so a deadline speeds up at most one store's bytes in 18 minutes. Audits and the scrubber have none.
The cost that a pull saves while it is ahead of its schedule, beside a `DOWN` home, is not due later.

**Rejected.**

| Option | Why |
|---|---|
| Spare capacity once the postponement is used up | A slow disk leaves only the minimum rate at that priority too. By argument. |
| A credit for lost time | A single pause would be followed by a burst, and a scan's planned waits would count as lost. By argument. |
| A deadline of 8 minutes | The usual postponement then raised the rate, and `BackgroundWorkTest` failed: repair took over a tenth of a saturated disk. |

**Cost.** A home that has fallen behind takes more from live traffic, most of it in the last seconds before the deadline. A node that runs for less than a fifth of the time can still exceed 10 minutes.

**Test.** `RepairRateTest.homeConvergesInTenMinutesBesideFrequentPauses`. The cases in which the home pauses fail without the fix; the restarted one then has 3,808 of 12,000 records. With it, all four cases end within 546 s.

**On processes,** the report's script converged after 504 s, in one run on a busy machine.
