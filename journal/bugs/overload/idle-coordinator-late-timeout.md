# An idle coordinator answers `TIMEOUT` long after the loss of a quorum

Status: fixed.

**Found by** an independent tester of the core (a model). On 75 nodes, writes without a quorum got `TIMEOUT` instead of `UNAVAILABLE` up to 20 s after the fault. None of them appeared.

**Cause.** `HomeGroup` counts the 2 s of silence from the first unanswered request on each link. A coordinator that was idle has none.

**Fix.** A home that gossip suspects, and that has sent no reply for 2 s, is probed before it counts as voting. Suspicion alone still refuses nothing,
and a healthy idle link takes no probe. Those were the costs of the two fixes that had been rejected.

**Test.** `RouteChoiceTest.idleSenderRefusesAWriteAfterTheLossOfAQuorum`.
