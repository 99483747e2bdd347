# Links by the number of clients

Status: current.

## Problem

200 new clients on three nodes with a tenth of a CPU got half of their goodput (`races/many-clients-cpu-bound-nodes.py`). The threads' CPU times and the
kernel's connection counts showed 600 handshakes at once, beside 200 connections to the first seed that only polled. Under the quota a handshake took 2.8 ms on its thread, and
about 2 ms more in the compiler, the audit log and the event loop. So 200 are 10 s of a node's CPU, and no order or timeout helps: the number must fall.

A profile of that thread (72 samples) had 12% in the key exchange, 7% in certificate compression and 3% in the signature, which is all that session
resumption would save a node. The rest is spread over Netty, the kernel and the challenge. So cheaper handshakes were not built.

## Design

- Each reply that needs no credit reports the node's **number of clients**, in the unused field of the credit. Polls keep it current.
- The **connection to the seed becomes the first link**, if the seed's address is its member's. Any other may be a load balancer, and gains nothing.
  Seeds are asked in random order, and from 12 clients on the polls move to a link of the router.
- From 12 TLS clients on, a `LinkPlan` forwards through one home. It opens the other links once that home has had spare CPU for 2 s and up to 50 ms for
  each client, or fails, or is silent for four of its send intervals. A standing queue opens them after 100 to 200 intervals, or at once if other sets flow.
- From 12 clients on, sparse clients of 25 or more replica sets use [relays](relays.md#the-rule), and TLS clients open no spare link before a request is late.

## Each step

One run each of a shortened script, which judges seconds 10 to 30, or to 20 where marked. All but the first were on shared CPUs, at load averages of 20 to 50.
Goodput above 100% is the backlog of the first seconds.

| Variant | Write goodput | Failures from second 10; in all |
|---|---|---|
| 6d7011b8, on reserved CPUs; with a profiler on one node | 58%; 41% | 158,172; 231,021 and 175,289; 277,086 |
| The seed's link, and further links after a delay from the handshake's count | 52% | 141,640; 247,927 |
| Never a further link (the limit) | 95% | 51,492; 78,140 |
| No further link while the home paces its senders | 96%, but 22% of the reads; 74% to second 20 | 59,432; 104,248 |
| Also the keepalive on time, to second 20 | 74% | 43,358; 136,308 |
| **Also a coordinator's weight, and merged frames** | **110%** | **0**; 2,650 |
| The count from the replies, with the defect below | 89% | 76,263; 151,674 |

Side by side on 6 reserved CPUs, three runs each, on a faster host than above:

| Build | Write goodput from second 10 | Failures from second 10 | Failures in all |
|---|---|---|---|
| 6d7011b8 | 79%, 82%, 90% | 103,608; 106,816; 82,100 | 178,710; 175,764; 157,048 |
| With the defect | 112%, 110%, 113% | 10,608; 18,408; 8,397 | 79,136; 71,477; 71,643 |
| **Shipped**; four later runs, two at a time, at 9.5% steal time | **107%, 111%, 109%, 107%** | **0; 470; 1,070; 0** | 400; 990; 7,590; 0 |

**The defect:** a request with a partial reply has no traffic class, so the credit in its last reply was taken for the number of clients. Nearly all clients then opened their links
within 10 s. The first guess was a silent node; printing the reason for each opening showed a count of 1. Without the defect, each client keeps one connection. A fifth run, on shared CPUs, had no failure.
The whole script passed once, with the defect: 100% from second 20.

Printing the coordinator's queues showed the two defects behind the first table's sixth row, which were not measured apart:

- Half of a credit pool is divided equally among connections. So a coordinator with 60 clients got the share of one direct client: 2 KiB for reads.
  It now counts as the node's own number of forwarding writers. Counting forwarded reads too failed `OverloadTest.writingClientsStillRead` in 8 of 8 seeds,
  because direct clients forward their disputed reads.
- A frame joined only the last batch, and only with a similar deadline. Those of different senders alternate, so a coordinator sent frames of 100 bytes.

## What failed, and what it costs

- **Deferral for every client.** The simulator's handshakes are free. There, 200 clients that forward through one seed failed 7 cases of `FairShareTest`, two of
  `ManyClientsOverloadTest`, and both tests of a pause of all nodes, in a build that also had the next defect. A coordinator needs twice a replica's CPU. So only TLS clients defer,
  and **those that begin on saturated nodes pay that price** until their links open, up to 100 s later. Those tests cover only clients with open links.
- **A keepalive on time for every link** lowered the goodput of 200 overloading clients from 103 to 91%. Only a deferring client sends it so.
- A home that stalls before a client has its other links costs that client up to 2 s.

## What stands in the way

700 clients in one JVM with 1.4 CPUs (`races/new-clients-collapse.py`) still fail: 144,152 requests, and 58% goodput from second 25, in one run with 75 nodes on the same 6 CPUs, and with the defect.
Their 700 event loops took 0.7 CPUs throughout, and the handshakes 0.5. The compilers got under 0.05 beside 1,400 threads. Late replies then opened 13,000 connections, where 5,400 carry data.
The remedy is threads that the clients of a JVM share, which was not built.

## Links before the first request

The overload tests ran without deferral. With it, 10 of their 13 cases with 200 clients failed: goodput of 9 to 57% of the capacity, shares from 0.62 to 1.26, and 2,702 failures in a pause of all nodes. All 200 clients forwarded through one seed,
although they had connected to idle nodes. **The number of clients does not tell whether handshakes are affordable.**

- The reply to `HELLO` now says whether at most four other handshakes are in progress. If so, and the node does not pace it, a TLS client of at most 32 nodes connects to that node's co-replicas as soon as the node has 12 clients. Otherwise it defers as before.
- Doing that only at the handshake failed three cases of `FairShareTest`: the first 11 clients saw too few others, and deferred later.
- The client's own handshake time was rejected as the signal, on paper: in a new JVM it is long at any node.

`TlsFairShareTest`, `TlsManyClientsOverloadTest`, `ClusterPauseTest` and `ClientStormTest` pass with unchanged limits. A paused seed then costs such a client under 100 ms in the simulator, instead of 2 s.

**What remains.** Simulated handshakes are free, so those tests cover clients that connect to nodes with spare CPU. Clients that meet a backlog still defer, and miss the limits (`OpenOverloadBugsTest`). In a larger cluster, a stalled home still costs
a new client up to 2 s: a client that is short of CPU sees every home as stalled, so an earlier link is not safe without a run on many machines.

## Clients of one seed

The load of `OpenOverloadBugsTest.clientsThatDeferTheirLinksGetLessGoodput` gives all 200 clients the same first seed. A Java client shuffles its seeds, so that is the case of a single seed.
Other plans were tried on it (`lumen-experiments/patches/deferred-link-variants.patch`). The nodes have 1% of a CPU from second 0 on, so 200 handshakes are 14 s of a node's time.
The table has the writes' goodput from second 3 to second 20, and to second 60, as a part of the offered rate, for one seed of the simulator.

| Plan | One seed | All three nodes as seeds |
|---|---|---|
| Shipped | 35%; 60% | **89%; 94%** |
| Every link at once | 32%; 62% | 22%; 70% |
| No further link unless the first home fails | 19%; 21% | 89%; 96% |
| One further link, to a random home, once the seed is the only busy one | 18%; 51% | Not run |

**None was kept.** One coordinator serves a fifth of that load, and the other links take the two other nodes about 30 s in any order. With the last plan, all 600 connections were still opened; what asked for them was not traced.
A wrong lead: with the limit only from second 3 on, as in the test, "every link at once" had 82%, because its handshakes were then free. So the remedy is to name all nodes as seeds, which the test's second control shows.
