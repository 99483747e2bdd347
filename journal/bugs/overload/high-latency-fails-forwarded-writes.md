# Forwarded writes failed on a healthy cluster at one-way delays of 300 ms and more

Status: fixed.

**Partly fixed.** An independent reviewer (a model) found that `OpenBugsTest.highLatencyFailsForwardedWrites`, with a new client, still shows the bug, and restored it.

**Found by** the author of `PathChangeOrderTest`, who [left those cases out](../reviews/test-changes.md).

**How it showed.** At 400 ms, 235 of 4,500 writes got `TIMEOUT`. At 300 ms, 495 got `SUPERSEDED`.

**Cause.** Credit and hedges both assumed a short round trip. A grant is 250 ms of a node's work, and bytes in transit counted against it.
A coordinator accepted 64 KiB from a new sender, but could copy only 8 KiB in its first round trip, and needed four. The sender meanwhile
hedged to the other homes, which began with the same 8 KiB.

**Fix.** A link knows its round trip: the duration of its TCP handshake, or its fastest reply if that is shorter. Each whole 250 ms of it adds one
grant to the credit. No attempt is hedged or overtaken within four round trips to the nearest home. A node begins with 64 KiB at its co-replicas.
The round trip never rises, and does not use the time of `HELLO`: a CPU-bound node would look distant, and get more load.

**Failed.** The later hedges alone made it worse, with 1,970 failures: the hedges had also added the credit of two more coordinators.

**What remains.** A delay that begins after a connection has opened is not allowed for; the same load still had no failure up to 450 ms. From
500 ms on, no connection opens within its timeout of 1 s.

A new client's overlapping writes of one key also fail, from 350 ms on; 330 ms passes. With different keys, the same load has no failure at 300, 400 and 450 ms.
A trace of the frames shows that neither credit nor hedges delay those writes first. They need seven round trips, which at 400 ms is 5.6 s of the 5 s timeout:

| Step | Round trips |
|---|---|
| The connection and its handshake | 2 |
| The coordinator's first probe of the homes | 1 |
| The forwarded read that [keeps the order of the writes](../gateways/false-superseded-in-pipeline.md) | 2 |
| The forwarded write | 2 |

Only the probe is avoidable. With coordinators that had already served a request, 350 ms passed, and 400 ms still had 237 failures instead of 869. So nodes were not made to probe in advance.
Without the read, writes get wrong outcomes.

**Test.** `PathChangeOrderTest` has the cases of 300 and 400 ms, and requires `SAVED` for every write.

**The last part.** With [the new order of writes](../../decisions/write-order.md) alone, 632 of 4,500 writes still failed at 400 ms, and none with coordinators that had served a request.
So an idle node now probes the homes of its own replica sets that it has not confirmed, once a second. `WriteOrderTest.newForwardingClientSavesRisingWritesOnSlowLinks` replaces the expected failure.
The six remaining round trips exceed the default timeout from 417 ms on, by calculation; a direct client needs four.

The first version opened no link, so a node's first requests left out its own home. `MajorityValueTest` showed that.
