# The daily schedule dropped a cut-off that `cutoff create` had confirmed

Status: fixed.

**Found by** an independent tester (a model). It was a regression of this release: `create` at the next daily time exited with 0, and `--keep` later dropped it.

**Cause.** With the [late listing](late-listing-lost-the-daily-cutoff.md) fixed, that day is usually listed already, and counted as the command's result.

**Fix.** `create` turns the open daily cut-off into a single one, after the capacity check. It keeps its epoch, and so the homes' answers.

**Test.** `CutoffListingTest.keepsADailyCutoffThatWasAlsoCreatedAsASingleOne`. The report's script exits with 0.
