# `cutoff schedule` through a reset clock blocked ring changes

Status: fixed.

**Found by** an independent tester (a model). With the seed in the year 2000, the ring listed one failed cut-off per epoch for each day since, and replaced no disk meanwhile.

**Cause.** `cutoff schedule` trusted the seed's clock; see the table under [late listing](late-listing-lost-the-daily-cutoff.md). **Fix.** A seed whose clock is 60 s from the median refuses it.
If all clocks are that far behind, it is still accepted, so `SchedulePlanner` now skips the missed days that `--keep` would drop.

**Tests.** `CutoffScheduleTest.seedWithAWrongClockChangesNoCutoff` and `CutoffListingTest.skipsYearsOfMissedDaysInFewEpochs`. The report's script exits with 0.
