# A clock step on most nodes closed a future cut-off within seconds

Status: fixed.

**Found by** an independent tester (a model), in 2 of 2 runs. Two of three clocks were 3 hours ahead for 25 s, with `--close-after 60s`. The third node closed a cut-off 58 minutes before its time.

**Cause.** A proposer decides by the median clock, but [its delay](outage-closes-cutoff-before-backlog.md) counted only steps of its own clock.

**Fix.** `ClosingDelays.recordMedianClock` adds to the delay each increase of over 60 s in the median's lead over the node's clock. It ignores the median while reports are being collected: that of a few would postpone a slow node's closing for ever.

**Tests.** `CutoffClockTest.proposerWithTheRightClockPostponesTheClosingAfterAStepOfTheMedian` failed without the fix. `takesTheDailyCutoffAlthoughAllProposersHaveSlowClocks` now also runs with a delay. The report's script exits with 0.
