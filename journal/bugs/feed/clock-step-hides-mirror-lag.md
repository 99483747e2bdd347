# A backward clock step makes a stalled mirror's lag negative

Status: open.

**Found by** an independent tester (a model). After a step of one hour, the lag was -3,581 s instead of 18 s.

**Cause, by reading.** `FeedFollower.followRound` and `Mirror.collectMetrics` measure it with the wall clock.

**Test.** `lumen-tests/open-bugs/clock-step-hides-mirror-lag.py`, expected to fail.
