# `cutoff schedule` through a slow clock erased closed cut-offs

Status: fixed.

**Found by** an independent tester (a model). With the seed 2 hours behind, a change of `--keep` exited with 0, and removed the closed cut-off.

**Cause.** `cutoff schedule` trusted the seed's clock; see the table under [late listing](late-listing-lost-the-daily-cutoff.md). **Fix.** A seed whose clock is 60 s from the median refuses it, and it removes no result.

**Test.** `CutoffScheduleTest.seedWithAWrongClockChangesNoCutoff`. The report's script exits with 0.
