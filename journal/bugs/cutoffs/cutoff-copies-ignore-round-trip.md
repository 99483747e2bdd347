# With a round trip of 60 ms, a cut-off made a restart 13 times and a disk replacement 9 times as long

Status: fixed.

**Found by** an independent tester (a model), in 2 of 2 runs with 200,000 keys under a light load.

**Cause.** A transfer gave the background budget a page's whole latency. Above the target of 40 ms, every page was slow, so pages stayed at 16 KiB, with a delay after each.

**Fix.** It subtracts the lowest reply latency of the links to its sources.

**A failed attempt** used `Link.getMinRoundTripNanos`. It passed in the simulator, but on processes the closing still took 58 s: that value is 0 on a connection that the other end has opened.
Its other users (`SendWindow`, `InboundProbe` and the link's silence limit) still get that 0; the effect was not measured.

| Seconds, one run each | The report | Fixed |
|---|---|---|
| Restart without a cut-off; with an open one | 4.3; 58.7 | 6.3; 7.9 |
| Closing | 59 | 6.6 |
| Replacement without a cut-off; with a closed one | 7.9; 69.7 | 8.3; 12.0 |

The fixed run had the delay from the start. The report's script adds it to open connections, whose lowest latency then stays too low.

**Test.** `SlowLinkCutoffTest.pagesGrowOnALongRoundTrip`: a closing takes 12 simulated round trips, and 63 without the fix.
