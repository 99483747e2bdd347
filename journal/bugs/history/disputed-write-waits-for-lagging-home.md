# A write with differing votes waited for a lagging third home

Status: fixed. No release had it.

**Found by** an independent tester (a model), in the [fix of one home's outcomes](outcome-of-one-home.md). With one home's replies delayed by 700 ms, 19 of 32 racing pairs took over 0.5 s.

**Cause.** The wait for the third vote ended when that home was silent. A home that is late, but keeps answering, never is.

**Fix.** It ends when the home's oldest request is older than three times what the quorum took, plus 100 ms. A read then decides. Without that factor, the reads [cost overloaded homes 1.3% of their goodput](../../measurements/cost-of-the-first-fixes-after-0.4.0.md).

**Test.** `QuorumOutcomeTest.aLaggingThirdHomeIsNotAwaited`.
