# A backward clock step makes a stalled mirror's lag negative

Status: fixed.

**Found by** an independent tester (a model). After a step of one hour, the lag was -3,581 s instead of 18 s.

**Cause.** `FeedFollower.followRound` and `Mirror.collectMetrics` measure it with the wall clock.

**Fix.** The follower's clock ignores backward steps. It still follows forward ones, which include a suspension. A stored time that is ahead at a start counts as unknown.

**Test.** `FeedFollowerTest.backwardClockStepDoesNotReduceTheLag`. The tester's script passes.
