# `cutoff schedule` through a fast clock skipped daily cut-offs

Status: fixed.

**Found by** an independent tester (a model). With the seed 30 days ahead, no cut-off was listed for those days.

**Cause.** `cutoff schedule` trusted the seed's clock; see the table under [late listing](late-listing-lost-the-daily-cutoff.md). **Fix.** A seed whose clock is 60 s from the median refuses it. [Absent days are listed again](all-clocks-ahead-cancel-later-cutoffs.md), also those that 0.4.0 has skipped.

**Test.** `CutoffScheduleTest.seedWithAWrongClockChangesNoCutoff`. The report's script exits with 0.
