# Commands reported success through an isolated seed

Status: fixed.

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** Through a seed that was cut off, `maintenance --end` and `abort-change` exited with 0, while the window and the joint epoch stayed.

**Cause.** Both answered from the seed's outdated ring. The confirmations that the ring was stored came from an earlier command.

**Fix.** Every successful reply to `remove`, `maintenance` and `abort-change` waits until a Paxos quorum has reported the seed's epoch, in replies
to requests that were sent after the operator's (`EpochConfirmation`). `abort-change` sends its request for a stable ring too.

**Cost.** One request to each member for each command. Without a quorum these commands time out, also if there is nothing to do.

**Tests.** `OperatorReplyTest.isolatedSeedDoesNotReportSuccessFromOutdatedRing`.

**Not covered.** A seed of 0.2.0 confirms nothing. An epoch that is chosen, but that a quorum has not learned yet, is not seen.

**On processes.** The tester's script and its control exited with 0, once each.
