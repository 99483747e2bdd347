# A write with differing votes waited for a lagging third home

Status: fixed. No release had it.

**Found by** an independent tester (a model), in the [fix of one home's outcomes](outcome-of-one-home.md). With one home's replies delayed by 700 ms, 19 of 32 racing pairs took over 0.5 s.

**Cause.** The wait for the third vote ended when that home was silent. A home that is late, but keeps answering, never is.

**Fix.** It ends when the home's oldest request is 100 ms older than the quorum took. A read then decides.

**Test.** `QuorumOutcomeTest.aLaggingThirdHomeIsNotAwaited`.
