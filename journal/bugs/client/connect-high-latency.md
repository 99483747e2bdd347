# `connect` never succeeded at a round trip of 600 ms

Status: fixed.

**Found by** an independent client tester (a model), with a proxy before a TLS seed and a timeout of 20 s.

**Cause.** Connecting takes six round trips, and `RemoteDirectory` closed the connection after 1.5 s and began again.

**Fix.** [Polls are hedged](connect-first-seed-down.md), so the first attempt stays open. TCP's own handshake must still end within 1 s.

**Test.** `ClientConnectTest.connectsAtHighLatencyAndKeepsOneConnection` failed without the fix. The process test connected after 3.2 s in 3 of 3
runs, and its control passed 3 of 3.
