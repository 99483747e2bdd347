# `check-stop` approved a stop that blocked a closing; later cut-offs failed, and earlier ones were dropped unread

Status: fixed, except for a closing that is blocked for days without the memory for a second one.

**Found by** an independent tester (a model), in 2 of 2 runs. A restarted home was [refreshing](closing-trusted-a-restarted-home.md) its open answers when a source paused for 3 s. That source was then stopped for five days.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `check-stop` approved the stop, and the closing waited for that home | It relied on readiness, which ends its wait for good once a page is 2 s late. | The node [reports the deficit](verify-ignores-closed-cutoff.md) apart from its readiness. | `CutoffStopCheckTest.homeWhoseRefreshHasStalledReplacesNoOther` |
| Later cut-offs stayed open, until one lacked the memory | They close one at a time. | A closing that is 12 hours overdue lets others begin, if the reports show space for every open space and result. | `CutoffOutageTest.blockedClosingDelaysNoLaterCutoff` |
| Four closed within 20 s, and `--keep 1` dropped three at once. A plain outage of two days did that too. | The rotation counted closed cut-offs, however briefly they had been readable. | A daily cut-off that closes 12 hours late records that time as its close time. For 12 hours after it, the oldest is dropped only if an unclosed one needs its space. | `cutoffsThatCloseTogetherStayUnlessTheNextNeedsTheirMemory` |

Each test failed without its fix. In the report's script, `check-stop` now approves after 20 MB instead of 1 MB, and all five cut-offs close. It was adapted to request each closing, because its clock steps [count as outages](outage-closes-cutoff-before-backlog.md).

Clocks that are days ahead make closings overdue too. After their correction, the surplus of those cut-offs is dropped, and listed again.

**Cost.** Such cut-offs keep deleted values for 12 hours longer. A node of 0.4.0 that proposes still drops them at once.

## What remains

A home fails, or is stopped against `check-stop`, during another's refresh, and stays away for days, through a critical alert. With only the memory that the schedule requires, no second closing fits, and a later cut-off fails.
`blockedClosingFailsLaterCutoffsWithTheLeastMemory` is the expected-to-fail test. Not tried: closing without that home would give up the readings of a rolled-back disk, and failing the blocked cut-off would lose one day to save another.
With that little memory, cut-offs that close together in the 90 minutes before the next one's time are still dropped at once.
