# After an outage across two daily cut-offs, the postponed closing failed for memory

Status: fixed, unless more than `--keep` + 1 cut-offs are open without spare memory.

**Found by** an independent tester (a model), as a regression of [the postponement](outage-closes-cutoff-before-backlog.md). With an accepted memory limit, the first of two overdue cut-offs failed for good, while the two from before the outage kept their memory.

**Causes.** During the postponement, writers fill every open space, but `PeakDemand` admits one. Nothing was dropped before a closing had ended.
Also, the plan that closed one cut-off could begin two more, because the reports did not count that result yet. Both then failed.

**Fix.** If more daily cut-offs are open than were admitted, and a report shows too little space, `SchedulePlanner.planEarlyDrop` drops closed ones that they would displace anyway: for the open spaces at once, and for the result when a closing is due.
If even that cannot suffice, the oldest closes without the postponement. `mayBeginClosing` counts the cut-offs of the reports' epoch.

**Tests.** `CutoffOutageTest.postponedCutoffsTakeTheMemoryOfThoseThatTheyDisplace` failed in its three cases without the fix; the one with three days needs both parts. The report's script exits with 0, for two and three days.

## What remains

- With more than `--keep` + 1 open cut-offs and the least memory, not all results fit. The oldest closes without its backlog, and is dropped for the next. By reading, it can still fail if the writers fill the open spaces before it has closed. Test: `oldestCutoffIsDroppedIfThePostponedOnesExceedTheMemory`.
- **Cost.** Clocks that step days ahead look like such an outage. Without spare memory, they displace kept cut-offs at once, as in 0.4.0. Test: `CutoffClockTest.clocksThatAreBrieflyAheadDisplaceAKeptCutoffWithTheLeastMemory`.
  Not tried: waiting for a later reading in the reports, which would race with the writers that fill the open spaces.
