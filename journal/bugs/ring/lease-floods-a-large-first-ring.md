# The lease of a first ring floods 1,000 nodes

Status: fixed.

**Found by** a developer (a model): 1,000 small nodes on one machine no longer finished their start.

**Runs.** `cluster start --profile small --nodes 1000` on two idle 32-core EPYC VMs, one run in each cell:

| Build | First VM | Second VM | Nodes that logged `UDP_BLOCKED` |
|---|--:|--:|--:|
| 4fc44505 | 160 s | | 0 |
| fffe5d62 | | 8 nodes voted after 240 s | 997 |
| With a window of lease requests | 173 s | 161 s | 0 |

The failed run had the busier host: its CPUs waited for 334 s in all, against 11 to 21 s, and launching its processes took 168 s, against 136 s. It was the third failure in three runs.

**Cause.** `RingLease` (b8eb6d77) makes every member of a first ring ask up to all others at once, in bursts of 64 that do not wait for answers: 1 to 2 million datagrams, by calculation. The commit was identified by changing that class alone, not by bisection.
A sampled node saw heartbeats 3 to 6 s late within 7 s of the ring's creation. The kernel's UDP drops then rose from none to 68,000 a second, and the TCP connections from 6,000 to 14,000.
By the code, late heartbeats raise `UDP_BLOCKED`, and `GossipTunnel` then sends each datagram of such a node over TCP too. That feedback was not traced, and is unchanged.

**Fix.** A renewal has at most 16 unanswered requests, and asks the member that it asked least recently first. `RingLeaseTest.renewalLimitsItsUnansweredRequests` fails without it.
By calculation, a lease then takes one round trip for each 32 members, and up to 1 s more for each 16 silent ones. No load was run on the 1,000 nodes.

**What failed.** The simulator did not show the collapse with 150 or 300 nodes, which had 8 and 17 connection attempts each at feature levels 4 and 5 alike. Dropping all datagrams for 4.5 s added none.
It shows only the burst: all 300 nodes renew in the same second, with 423 datagrams each, against 39 in other seconds and 359 with the fix.
