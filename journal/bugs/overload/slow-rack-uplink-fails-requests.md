# A slow rack uplink failed requests whose keys have two healthy homes

Status: fixed.

**Fixed**, in two steps.

**Found by** an independent stress tester (a model), with 75 nodes and 4 Mbit/s from one rack to the others.

**Cause.** A relay's partial reply removed the frame from the link's lag. So the relay looked prompt until the deadline, kept its traffic,
and was never hedged.

**Fix.** A relay's lag includes the age of its oldest frame without a last reply, from 250 ms on. New frames then go to another rack, and a stalled
one is hedged after 1 s, but only to a relay with less than half of its lag. The [reverted hedge](../../decisions/relays.md#a-relay-that-is-itself-the-limit)
recorded a refusal instead, which opens standby links regardless of the handshake load. This one leaves that to `HandshakeLoad`. It was not run
with 1,000 clients.

| Client | Failures with the slow uplink, of about 300,000 | With a dead uplink |
|---|---|---|
| Before, one run | 24,210 | 3,630 |
| After, six runs | 368, 0, 0, 61, 0, 0 | 0 in each |

The machine's load average was up to 250 on 32 cores, and runs of both builds also had failures outside these phases. The control was not run.

## The coordinator that was never left

Those remaining failures were `OVERLOADED`, each time in one replica set. About 300 simulated runs varied the uplink's rate, the cut, the clients' number and age, bursts, delays, short pauses, and
a relay set with three slow homes. Two failed in that way, with 228 and 119 writes.

**Cause.** A trace showed that a coordinator's latency had risen gradually to over 1 s, so it never counted as late. The [trial of another coordinator](slow-coordinator-keeps-traffic.md) began
when a frame had just been sent, and lasted 1 s. A change of route waits for the earlier writes, so every trial ended before its first frame.

**Fix.** A trial also begins while the queue waits for credit, and lasts until 1 s after the earlier writes have ended. Both runs then pass, as do 46 others at 450 to 750 kB/s. Most of those passed before too.

| On 75 processes, at load averages of 30 to 540 on 32 cores | Failures |
|---|---|
| The tester's script before this step | 0, 0 and 23,748. The last ran at a load average of about 280, and had 4,700 more outside the fault's phases. |
| The same after it | 0, 0, 0 |
| Before it, without segmentation offload, at 1, 1, 4, 8 and 16 Mbit/s | 3,890 at a load average of 444, then 0, 0, 0, 0 |
| Before it, a rack cut off 9 s after the start of 200 clients, as in the [fleet's run](../../measurements/fleet.md) | 40 and 0 |
| The same, 1 s after the start of 60 clients | 69, 7,137, 4,182 and 0 |

The run with 4,182 was traced. In a sample of its failures, relays and homes of the two connected racks took 2 to 4 s to answer. The same happened with no fault, in three of six
phases after the network had healed. So those runs show a shortage of CPU, which is [another bug](cold-cluster-fails-requests.md). No quiet machine was available, and the fleet's run was not repeated.

`Batch.deliverFailure` still takes a home's `OVERLOADED` for the answer of all homes, because a retry would add load to a set that really is overloaded. No simulated run failed for that reason.

**Test.** `SlowRelayTest.slowRackUplinkFailsNoRequest`, whose two cases had 135 and 149 failures without the first step, and `newClientsLeaveCoordinatorsBehindASlowRackUplink`, with the two runs above.
