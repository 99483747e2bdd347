# An outage across the hour before a daily cut-off failed it

Status: fixed.

**Found by** an independent tester (a model). All nodes were down from 70 minutes before its time until after it.

**Cause and fix.** It was listed only an hour ahead, and now 36 hours; see [late listing](late-listing-lost-the-daily-cutoff.md).

**Test.** `CutoffScheduleTest.survivesAnOutageOfAllNodesAcrossItsTime`. The report's script exits with 0.
