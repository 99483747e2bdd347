# Forwarding senders got a small part of the capacity of CPU-bound homes

Status: fixed.

The [rebuilt router](../../decisions/router.md#a-standing-queue) has replaced the busy coordinators below, and gets over 60% in the last case.

**Found by** the simulator, as [seed 1155](../../decisions/simulated-load.md), and by `OverloadTest`. The seed still replays at dc65ee0, with 13% of the capacity.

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

## Busy coordinators

Counts of the frames showed that each of the two slow homes still coordinated 30% of the writes, at about twice the CPU time of a copy. The latency of a forwarded write cannot
show which home is slow, because every coordinator waits for the same quorum. A probe can: it waits for no disk and no other node.

**Fix.** While forwarded writes have waited for 1 s, the sender probes the homes every 3 s. A home whose probe takes over 25 ms, and 20 times as long as another's, is *busy*. It coordinates
only if the other is 2 s later. Relays are not chosen in this way, because a slow uplink does not delay their probes.

| Version | 8 nodes, 2 slow homes | 8 nodes, 3 slow homes | 8 clients, 3 slow homes |
|---|---|---|---|
| Before | 957 (4 seeds) | 846 (20) | 1,518 (4) |
| **Shipped** | **1,742** (30); 1,867 from 7 s after the fault (10) | 789 (20) | 1,502 (10) |
| A busy home counts only as one hedge delay late | 910 (10) | | 1,522 (10) |
| Every home with a slow probe counts as 2 s late, also if all have one | 1,747 (10) | 908 (20) | 1,534 (10) |

Single seeds of the middle column range from 266 to 1,164, so its differences are near the noise. The last version was not shipped: by reading, a sender that is short of CPU would stop leaving a stalled home.

## Why the limits are below 90%

| Case | Limit; measured | The rest |
|---|---|---|
| 8 nodes, 2 slow homes | 80%; 87%, and 93% from 7 s on | The measurement begins 3 s after the fault, while the slow homes still work on what their earlier credit admitted. |
| 8 forwarding clients, 3 slow homes | 70%; 75% | The capacity is that of a home that only stores. By `CpuCosts`, sending two copies and receiving their replies leaves 76% of it. |
| Single-key reads of 200 clients | 50%; 62% | Each node also answers 1,100 read frames a second, of 10 microseconds each. That is 31% of its CPU share, and their records take more. |
| 8 nodes, 3 slow homes | **Open**; 39% | Coordination leaves about 75%. Path checks take 4%, and reads with their write-backs over 6%. Each sender holds the credit of three coordinators, so writes take over 4 s: the homes received 1,430 a second for a goodput of 890. |
| The seeds | 40% | They include the previous case. |

**Test.** `OverloadTest.newForwardingClientsGetMostOfVerySmallCapacity` and `eightForwardingNodesGetMostOfTheCapacityOfSlowHomes`.
`eightForwardingNodesGetOverHalfOfTheCapacityOfThreeSlowHomes` requires 60%.
