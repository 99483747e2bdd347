# The remedy of an alert cancelled a daily cut-off, and no alert covered a missing one

Status: fixed.

Found by an independent tester (a model) who followed the manual. A daily cut-off was `failed` before its time. The tester added memory and dropped it, as `monitoring.md` said, and that day had no cut-off.
After a restore into a new cluster, the schedule was missing just as silently.

**Cause.** The schedule lists each time once, and `drop` removed it in any state. No metric showed the schedule, and `backup.md` did not say that an export omits it.

**Fix.** `drop` refuses a daily cut-off before its time. `LumenCutoffMissing` is critical if the next daily cut-off is not scheduled, although one was in the last three days. That history is in Prometheus, so it outlives the cluster.
`LumenCutoffLateReadings` reports readings that arrive after their closing.

**Tests.** `CutoffScheduleTest.refusesToDropADailyCutoffBeforeItsTime`, invariant C5, and `monitoring/alerts-test.yml`.

The report's script waits for a listing that fails for lack of memory, which [no longer happens](../cutoffs/future-cutoff-fails-daily-cutoffs.md). A copy waits for `lumen_cutoff_capacity_exceeded` instead, and has the same steps and verdict.

**Cost.** Skipping one day takes `cutoff schedule --end`, which raises the alert for three days unless a new schedule follows.

**Rejected by argument.** Listing a dropped day again: the command repeats its request until the cut-off is gone, and would race with that.
