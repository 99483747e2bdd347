# A slow rack uplink failed requests whose keys have two healthy homes

**Partly fixed.**

**Found by** an independent stress tester (a model), with 75 nodes and 4 Mbit/s from one rack to the others.

**Cause.** A relay's partial reply removed the frame from the link's lag. So the relay looked prompt until the deadline, kept its traffic,
and was never hedged.

**Fix.** A relay's lag includes the age of its oldest frame without a last reply, from 250 ms on. New frames then go to another rack, and a stalled
one is hedged after 1 s, but only to a relay with less than half of its lag. The [reverted hedge](relays.md#a-relay-that-is-itself-the-limit)
recorded a refusal instead, which opens standby links regardless of the handshake load. This one leaves that to `HandshakeLoad`. It was not run
with 1,000 clients.

| Client | Failures with the slow uplink, of about 300,000 | With a dead uplink |
|---|---|---|
| Before, one run | 24,210 | 3,630 |
| After, six runs | 368, 0, 0, 61, 0, 0 | 0 in each |

The machine's load average was up to 250 on 32 cores, and runs of both builds also had failures outside these phases. The control was not run.

**What remains.** Those failures were `OVERLOADED`, each time in one replica set. In the run with 61, a home in the slow rack gave that answer to
forwarded writes. `Batch.deliverFailure` takes it for the answer of all homes. A retry at another home was not tried, because it adds load to a
replica set that really is overloaded. Failures just after the clients' start remain too.

**Test.** `SlowRelayTest.slowRackUplinkFailsNoRequest`; its two cases had 135 and 149 failures without the fix. Most other rates and racks had
none in the simulator, whose links share their bandwidth fairly and lose nothing. `stress/slow-rack-uplink-fails-requests` stays as an expected failure.
