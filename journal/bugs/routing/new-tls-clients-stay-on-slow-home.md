# New TLS clients stay on one slow home, and fail beside two idle ones

Status: open.

**Found by** an independent tester (a model). With one of three nodes at 45% of its CPU time, 200 new clients got over 100,000 errors in 25 s. Release 0.3.0 had none.

**Cause, by reading.** A client that meets a handshake backlog forwards through its first home only, and `LinkPlan.needsAllHomes` extends that while the home paces its senders.

**Test.** `OpenRoutingBugsTest.newTlsClientsStayOnASlowHome`, expected to fail.
