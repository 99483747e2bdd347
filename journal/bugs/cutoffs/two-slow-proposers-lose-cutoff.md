# Two slow clocks among 12 nodes lost the daily cut-off

Status: fixed.

**Found by** an independent tester (a model). The first two proposers were 2 hours behind, and the cut-off was not listed in time.

**Cause.** They saw no step as due, and [the third could not propose](rack-without-tcp-loses-cutoff.md). **Fix.** A proposer also looks at the median clock; see the table under [late listing](late-listing-lost-the-daily-cutoff.md).

**Test.** `CutoffClockTest.takesTheDailyCutoffAlthoughAllProposersHaveSlowClocks`. The report's script exits with 0.
