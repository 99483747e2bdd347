# With a round trip above 600 ms, a healthy cluster reported an outage

Status: fixed.

**Found by** an independent tester (a model). With a delay of 330 ms each way, every node showed 16,384 unavailable partitions, and `check-stop` approved nothing.

**Cause.** A survey ended after three attempts of 200 ms, although the supported round trip is 1 s. A missing answer overrides timely heartbeats.

**Fix.** The survey then waits until 1.2 s, unless every unanswered peer is silent at this node, or paused by another's answer. Membership measures no round trip, so the documented limit is the bound.
A first version ignored those answers, so each survey beside a paused node took 1.2 s in a large cluster, which `ClusterStatusTest` rejected.

**Test.** `SlowSurveyTest`, at 500 ms each way. The bug's script passes.

**Cost.** A status request takes 1.2 s instead of 0.6 s beside a node that does not answer, until failure detection notices that.
