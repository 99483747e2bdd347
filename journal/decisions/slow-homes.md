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

## Handshakes

The first version opened all links as soon as the load was reported. With free handshakes that looked perfect. With a charge of 0.7 ms, 200 clients of one busy seed saturated its co-replicas.
The table has one seed, without the wait of 2 s for a new client. The co-replicas have 5% of a CPU in the first row, and a whole one in the second.

| Time for each client | Never | 0 | **10 ms** | 20 ms | 50 ms |
|---|---|---|---|---|---|
| The seed has 5% too: write p99, ms | 29 | 803 | **27** | 29 | 28 |
| The seed has 0.5%: failures | 3,440 | 0 | **0** | 80 | 2,080 |

If the co-replicas have only 5% beside a seed with 0.5%, about 2,000 requests still fail, against 9,800: 200 handshakes take them longer than the timeout.
