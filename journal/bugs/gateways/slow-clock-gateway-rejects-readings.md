# A node whose clock was behind rejected correct times as invalid

Status: fixed.

**Found by** an independent tester (a model). With its clock 2 minutes behind, a healthy node answered `ERR` and 400, which writers do not retry.
A reviewer (a model) found that co-replicas' clocks were learned only in handshakes, so a corrected clock stayed wrong.

**Cause.** The [earlier fix](../versions/home-with-a-slow-clock-refuses-swaps.md) covered only the homes.

**Fix.** A node's router takes its limit from `PeerClocks`. If that knows only one other rack, a time that either clock accepts is not invalid.
Each reply to a path check has the clock, in 8 appended bytes that release 0.4.0 ignores, so it needs neither a feature level nor a timer.
Clocks count by rack, as the median of its co-replicas, because a rack may share a wrong time source.

**Tests.** `WriterTimeTest.gatewayWhoseClockIsBehindTakesThePresentTimeAndGeneration`, `gatewayThatKnowsOnlyOneOtherClockDoesNotCallItsTimeInvalid`
and `correctedClocksOfCoReplicasCountWithoutAHandshake`.

**What remains.** A node outside the ring, and a Java client, have only their own clocks. No status shows a wrong clock.
