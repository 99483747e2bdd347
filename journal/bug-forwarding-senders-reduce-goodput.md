# Forwarding senders got a small part of the capacity of CPU-bound homes

**Partly fixed.**

**Found by** the simulator, as [seed 1155](simulated-load.md), and by `OverloadTest`. The seed still replays at dc65ee0, with 13% of the capacity.

**Cause.** Counted on the present code: a sender moves to each coordinator that owes it nothing, and so holds the credit of all three for the same homes.
Writes then take over 2 s, and are hedged with under 1 s left, or refused by a coordinator that has already paid for receiving them.

**Fix.** The credit for forwarded writes is 250 ms of work instead of 500. While a queue has waited for 1 s, it resends nothing in the last quarter of its timeout.

The table has the mean writes/s of 6 to 10 seeds. The capacities are 2,000, 2,000 and 3,000.

| Version | 8 clients, 3 slow homes | 8 nodes, 2 slow homes | `SharedHomeTest`, forwarding |
|---|---|---|---|
| Before | 1,401, at least 1,335 | 895, at least 620 | 2,733 |
| **Shipped** | 1,519, at least 1,473 | 998, at least 747 | Not measured |
| No late resend from any queue of a saturated set; it fails `WriteOrderTest` at 400 ms | 1,519 | 1,139 | 2,646 |
| Also, an idle coordinator counts with its last latency for 5 s | 1,510 | 1,454 | 2,145 |
| The same, only for latencies above 1 s | 1,574 | 1,489 | 2,377 |

The last two fail the limit of 2,400 in `SharedHomeTest`. Probably a coordinator gives up another set's third copies only while it waits itself.

**What remains.** Eight nodes get 50%, and not 90%. A coordinator's two copies are not in that capacity, so 90% is out of reach where every home is slow.
The limits of 50% for single-key reads and 40% for the seeds were not raised.

**Test.** `OverloadTest.newForwardingClientsGetMostOfVerySmallCapacity` and `eightForwardingNodesGetHalfOfTheCapacityOfSlowHomes`.
