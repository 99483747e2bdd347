# `check-stop` approved an outage through a seed that had missed a join

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). The seed's peer TCP was blocked. It approved the stop of the new node, after which 650 of 2,000 writes failed. 0.2.0 does the same.

**Cause.** The survey uses UDP, but rings are fetched over TCP. The new node was no member of the seed's ring, so no partition lost a voter.

**Fix.** A node refuses the check while gossip has shown a later epoch in the last 5 s, or its ring is abandoned. The command then [asks the next seed](../ring/remove-fails-beside-slow-disk.md).
`remove`, `maintenance` and `abort-change` already confirm the epoch with a majority.

**Cost.** A check in the instant of a ring change can exit with 1.

**Test.** `QuorumEvidenceTest.nodeThatMissedARingChangeDoesNotJudgeAStop`. The tester's script first requires that same seed to approve a safe stop, which it now refuses, so it ends as a harness failure.
With that one step through a healthy seed, it showed the bug on 9c2ed910, and passed 3 of 3 runs with the fix. The unchanged control passed once.
