# With a round trip above 40 ms, catch-ups and copies ran at their minimum rate

Status: fixed.

**Found by** an independent tester (a model), by reading. In the simulator, with a round trip of 80 ms beside 200 writes/s, an empty disk received 400 of its 200,000 records a second.

**Cause.** A step's whole latency was compared with the target of 40 ms, so distance counted as congestion.

**Fix.** A pull subtracts the lowest latency of its own requests. The first of them is small, and waits for no commit.

**Wrong guess.** `Link.getMinRoundTripNanos` changed nothing: it is 0 on a connection that the other node has opened.

**Test.** `CopyRateTest.roundTripAboveTheTargetLatencyIsNoCongestion` fails without the fix. It was not run on processes.
