# An idle coordinator answers `TIMEOUT` long after the loss of a quorum

Status: open.

**Open. Found by** an independent tester of the core (a model). On 75 nodes, writes without a quorum got `TIMEOUT` instead of `UNAVAILABLE` up to 20 s after the fault. None of them appeared.

**Cause.** `HomeGroup` counts the 2 s of silence from the first unanswered request on each link. A coordinator that was idle has none.

**Why it stays open.** This is an argument from the code; no fix was built. A probe before each write on an idle link adds a round trip to most writes of a large, lightly loaded cluster.
Refusing on a gossiped suspicion lets a wrong one fail writes that have a quorum. Both cost more than the bug: `TIMEOUT` is an explicit error, and promises nothing about the write.

**Test.** `OpenBugsTest.idleCoordinatorTimesOutLongAfterTheLossOfAQuorum`, expected to fail. A write 10 s after two homes pause gets `TIMEOUT`, and `UNAVAILABLE` if another write preceded it.
