# Leaving a slow home

Status: current.

## Problem

A call with keys of all replica sets waits for the slowest coordinator. On the national fleet, 80 such clients had a write p99 of 1,163 ms, beside a server that lost 2.4 of its 4 cores to steal time.
The router's only notion of a slow home was a reply that it owed for over twice the queue's own mean latency. That has three gaps:

- The mean follows a steady slowness.
- A home that has answered is preferred again at once, so each of its stalls costs a hedge. The hedges exhaust their budget.
- A CPU-bound node grants long send intervals, and then replies promptly.

## Design

**Lateness** is one decaying sum in `PeerState`: the time for which a home has been late, with a time constant of 5 s. It is late while it owes a reply for longer than the hedge delay of the sender's
latency *over all replica sets*, and during an avoidable send interval. `RoutePolicy` passes over a home whose lateness exceeds twice that of another by 5 ms. So equally noisy homes keep their senders,
and the decay returns a sender after 12 s for 50 ms of lateness, and after 26 s for 1 s. A refusal or an outage outweighs it.

It is sampled when a queue is processed, which follows the input. So a pause of the sender itself counts little.

**The load in each reply** (level 5) is what a sender adds to the node's send interval, which does not depend on the number of senders. A node compares it with its co-replicas' replies, and says when
its own has been four times theirs for two samples. Only then is its interval avoidable. That needs no probe, and works for a client with one link, which then opens the others within 10 ms for each client of that node.

| Rejected, on paper | Why |
|---|---|
| The interval as a part of the lag | It is stale for a home that gets no request, and unknown for one without a link. A hedge could not go to a paced home. |
| The load alone | It omits steal time, a slow link and a slow tunnel. |
| `PeerState.avoidFor` for a late home | On noisy hosts all homes would be avoided for longer than one that has just refused a request. |
| A shorter deferral of links | [Three slow nodes](link-plan.md) then get 400 handshakes. |

## In the simulator

18 nodes at 30% of their CPU, a round trip of 2 ms, and calls of 30 keys. Two nodes are slow. Each cell is one seed's write p99 in ms, before and after; for direct clients it is the read p99.

| The two nodes | 24 forwarding TLS clients | Gateways | Gateways with relays | Direct clients |
|---|---|---|---|---|
| Equal | 18; 18 | 19; 19 | 22; 22 | 14; 14 |
| Half of the CPU time that they used | 999; **19** | 420; **21** | 324; **24** | 13; 13 |
| 70% steal time, in slices of 10 ms | 116; **20** | 100; **21** | 113; **24** | 27; **14** |
| 85% for 2 s of every 6 | 47; **19** | 58; **20** | 68; **24** | 17; 14 |
| Stalls of 150 ms, a fifth of the time | 47; **19** | 46; **20** | 50; **24** | 18; 13 |
| 60%, and all other nodes 10% | 97; 66 | 107; 69 | 132; 76 | 55; 48 |

**Cost.** Eight forwarding clients at three times the capacity of three equal nodes get 0.5% less goodput: a mean of 1,524 over 240 seeds, against 1,531 over 160.

## On processes

`small-fleet.py` with shorter phases (8 s of equal nodes after 6, and 15 s with slow ones after 8): 78 TLS nodes and 78,000 writes/s on an idle 32-vCPU EPYC VM, logs in memory.
Six nodes get half of their usual CPU time. 4fc44505 and 8fe4eced ran alternately, and the first pair had steal time. No request failed after the first 12 s of new nodes.

| Write p99, ms | Equal nodes: before | After | Slow nodes: before | After |
|---|---|---|---|---|
| 52 Java clients | 111, 70, 64 | 90, 68, 64 | 328, 216, 168 | **108, 67, 69** |
| RESP batches | 71, 70, 68 | 74, 71, 70 | 248, 231, 228 | **95, 87, 90** |

RESP stays 20 ms above equal nodes. That was not traced; a slow node still serves its own RESP clients.

## What the fleet's trace shows

On 12 servers with 16 direct clients, one disk that stalled for 8 s left the write p99 at 40 to 60 ms. In the two spikes that were traced, of 0.5 and 2 s, a second home's disk was slow too, so no route had a prompt quorum.

With 1,040 clients on saturated load machines, writes expired without credit beside half-idle servers. By reading, equal senders each get 250 ms of their own rate. A client that waits longer for its CPU therefore cannot send larger batches.
Counting that wait as `SendWindow` counts a long round trip was not tried.

## Handshakes

The first version opened all links as soon as the load was reported. With free handshakes that looked perfect. With a charge of 0.7 ms, 200 clients of one busy seed saturated its co-replicas.
The table has one seed, without the wait of 2 s for a new client. The co-replicas have 5% of a CPU in the first row, and a whole one in the second.

| Time for each client | Never | 0 | **10 ms** | 20 ms | 50 ms |
|---|---|---|---|---|---|
| The seed has 5% too: write p99, ms | 29 | 803 | **27** | 29 | 28 |
| The seed has 0.5%: failures | 3,440 | 0 | **0** | 80 | 2,080 |

If the co-replicas have only 5% beside a seed with 0.5%, about 2,000 requests still fail, against 9,800: 200 handshakes take them longer than the timeout.

### Three slow nodes

`many-clients-cpu-bound-nodes` passed twice, with 79,620 and 0 refusals in its first 25 s; 0ec93e67 had 15,510 and 16,780. The runs have two modes: in about a third, most clients open their links after 2 s.
Printing each reason showed no report of spare CPU among them, but silence for four send intervals, and refusals. The previous client has that mode too.

| Side by side on shared CPUs; failures in the first 8 s | Previous client | This one |
|---|---|---|
| Five pairs | 1,180; 3,720; 3,080; 44,018; 0 | 3,120; 13,710; 9,340; 69,820; 1,280 |
| Five more; this one judged the silence by the interval that all of the node's clients would get | 6,120; 240; 1,040; 12,140; 6,530 | 360; 320; 1,400; 56,060; 4,680 |

So a small loss is not ruled out, although the simulator shows none in 12 pairs. The second row's change had no clear gain, and was dropped.

**A later build seemed worse,** with 172,000 and 217,000 failures in the first 25 s. Those runs overlapped a full CI, and had no control beside them. The regression did not reproduce,
so nothing was reverted. The unchanged script ran side by side, on 5 to 8 separate CPUs for each run. The later build is a76c7b60, or in the first four runs a build of 40 minutes earlier with all suspected commits.

| Failures in the first 25 s | 0ec93e67 | The later build |
|---|---|---|
| As packaged | 32,890; 54,074; 72,850; 80,956; 13,220; 46,433 | 12,540; 900; 14,560; 18,660; 2,280; 0; 0 |
| A busy loop on each CPU | 60; 14,770; 6,420; 16,580 | 28,520; 14,010; 4,110; 0 |
| Without `lib/lumen.aot` | 321,093; 326,413; one run failed with 4 clients already | 128,566; 173,058; 289,463 |

Only a missing AOT cache gave counts of that size, in both builds. Whether the two bad runs had a valid cache is unknown. A modified jar invalidates it, so compare only packaged builds.
**Without the cache, the script's verdict failed in two of the later build's three runs,** and in neither of the two complete runs of 0ec93e67. So a slower recovery of such nodes is not ruled out.

**A co-replica's report can be old:** up to 5 s in such a storm. If it precedes the storm, all three nodes claim to be the busiest. Ignoring reports older than 1 or 2 s gained nothing in three pairs on processes.
It failed 80 to 200 requests in `clientsLeaveASlowHomeIfHandshakesAreFree`, whose node is too slow to read any. The heartbeats would carry the load past that queue; that was not built.
