# An accepted schedule with a long closing delay failed the next day's cut-off

Status: fixed.

Found by an independent tester (a model). `--close-after 24h --keep 1` was accepted with 4.4 times the table's memory, and the second day's cut-off was `failed`.

**Cause.** The check of the schedule ignored the delay, and that of each listing did not.

**Fix.** [One formula](future-cutoff-fails-daily-cutoffs.md) counts the daily cut-offs that are open at once. It allows 30 minutes for a closing and an hour for a short day, so a delay of 22.5 hours or more needs a further copy.

**Test.** `CutoffCapacityTest.takesEveryCutoffWithTheLeastMemoryThatIsAccepted`, with 24 and 49 hours. The report's script exits with 0, because the schedule is refused.

**Cost.** Such schedules are refused unless the memory is there.
