# A few missed keys took over 3 minutes to converge

Status: fixed.

**Found by** an independent tester (a model), in the control of [another bug](repair-starves-under-short-pauses.md). The promise is 10 minutes, and the goal 2.

**Cause.** A pull takes spare capacity only once a step finds 16 new records. With fewer, each step waited for the budget's minimum rate, and then again for the routine scan rate: about 2,500 records a second at one fleet node's size.

**Fix.** A node knows when it may have missed writes. From such a gap until a whole round has followed it, the frequent rounds wait only for the minimum rate. Unlike [the faster pass that lost](../../decisions/parallel-catch-up.md), that costs a healthy cluster nothing.

**Measured** on three processes without TLS, which shared four CPUs with other work. Each had 400,000 meters of 200 bytes in 164 partitions, at 27,000 writes/s. One home missed 125 new keys and 125 deletes in a partition of 5 s.
The other two each paused for 1.5 s every 33 s. `METER.LOCATE` was polled every 3 s.

| Seconds until the last key and delete | Before | After |
|---|---|---|
| With those pauses | 196 | 57, 57, 79, 95 |
| A fourth node also starts to join after 20 s | 241 | 79, 90 |

At a national fleet node's size (5 M meters of 20 bytes, once a minute), the same case took 36 and 12 s before the fix; the join had not begun. With 25 keys and 25 deletes it took 39, 6 and 6 s after it.
A pull in which every sub-table differs should take about 80 s there, by calculation.

**Cost.** After each gap, one round scans about four times as fast. Under recurring pauses that is the usual state of the pausing nodes. The three nodes used 0.30 to 0.37 cores before, and 0.31 to 0.49 after, on CPUs too busy for a closer comparison.

**Tests.** `InterruptedRepairTest.scansAtTheMinimumRateOfTheBudgetAfterAGap` fails without the fix. `GapDelayTest` covers when that ends.
