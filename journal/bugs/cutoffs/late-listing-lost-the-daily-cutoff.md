# A ring change or an outage in the hour before a daily cut-off lost it

Status: fixed.

The ring change was a documented cause of failure. An independent tester (a model) suspected the outage from reading. `CutoffScheduleTest` reproduced both on 0.4.0.

**Cause.** A cut-off was listed only an hour ahead, and listing needs a stable ring and a quorum. Once listed, it survives both.

**Fix.** It is listed 36 hours ahead, without waiting for each set's reports. A time that passed during a longer outage is still listed, and is exact on the homes that have stored no later reading.
Reading the same code showed further faults, which `CutoffScheduleTest` and `CutoffClockTest` now cover:

| Fault | Fix |
|---|---|
| `recover` failed a single cut-off weeks ahead for good. | Any cut-off that fails before its time is listed again. |
| `cutoff schedule` trusted the seed's clock. A year ahead, it skipped a year; a year behind, it removed the closed cut-offs. | It is refused 60 s from the median clock, and removes no result. |
| A proposer with a slow clock saw no step as due. | It also looks at the median clock. |
| Cut-offs that wrong clocks had closed early counted as the latest, and displaced the right ones. | Only past ones count toward `--keep`. |
| The third proposer slept 4 s, and its reports expired after 2 s, so it never closed anything. | It repeats its plan each second. |

**Consecutive ring changes** could begin while the reports were outstanding. They now wait up to 2 s for them, and an attempt whose homes have changed is reassigned at once, not after 10 quiet seconds.

**Tests.** `CutoffScheduleTest.takesTheCutoffOfEveryDayThroughFaults` steps the wall clock through a week with a change of daylight saving time, with one fault across each day's time. The seeds check the new invariant C5.

**Cost.** The write path always has the hook of one or two cut-offs, not for two hours a day. So the limit on the records that one parallel phase may displace applies all day, which matters with values of many kilobytes.
Its throughput was not measured; the measurements of [the design](../../decisions/cutoffs.md) show the same p99 with and without a scheduled cut-off.

**Not fixed.** If most clocks jump ahead by days, the nodes [close those days early](all-clocks-ahead-cancel-later-cutoffs.md). `LumenCutoffMissing` then fires, and its remedy restores the schedule.

**Rejected by argument.** Listing within a joint epoch: each epoch restarts the copies of the change.
