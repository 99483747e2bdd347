# Seconds of a wrong time on all nodes cancelled the daily cut-offs until that time

Status: fixed, except for the days that the wrong clocks have closed.

**Found by** an independent tester (a model). All clocks were 10 days ahead for 15 s. The next daily cut-off was then absent.

**Cause.** The schedule listed only the days after `scheduledTime`, which the wrong clocks had advanced.

**Fix.** It lists any absent day of the next 36 hours. It removes nothing for that, because the clocks may now be the wrong ones.

**Test.** `CutoffClockTest.takesCutoffsAgainAfterAllClocksWereAhead`, which needed the operator's remedy before. The report's script exits with 0.

**Narrowed later.** The step [counts as an outage](outage-closes-cutoff-before-backlog.md), so the clocks must stay wrong for `--close-after`, or an hour, before anything closes
(`clocksThatAreBrieflyAheadCloseNoCutoffWithADelay`). Those closings are [overdue](blocked-closing-fails-later-cutoffs.md), so they displace no kept cut-off for 12 hours, if the memory allows (`clocksThatAreAheadDisplaceNoKeptCutoff`).

**Still open.** Clocks that stay wrong for longer close cut-offs early. Up to `--keep` of them stay `closed` with old readings; the script's run had two.
`LumenCutoffMissing` fires in the day before each, and its remedy lists it again. `CutoffClockTest.keepsACutoffThatClocksAheadHaveClosedEarly` shows it.

**Rejected by argument.** Reopening a closed cut-off whose time is ahead. The nodes see the same after a boot with all clocks behind, where that would erase or change a correct result.
