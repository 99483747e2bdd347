# Relays for every sender

Status: current. Relays won the [comparison on 300 machines](#the-comparison-with-paced-forwarding), and [a rule](#the-rule) selects them.

## Problem

200 clients with all keys kept 100 links each: 26 M failures at the start, and then a p99 of 942 ms. And a relay answered
a frame only as a whole, so one stalled replica set failed the keys of nine others.

## Design

- A relayed frame has its own type, and its receiver never relays again. That is the hop limit.
- Results come in partial replies. The alternative, one frame for each destination set, needs no new reply, but has ten
  times the headers and objects for frames of one or two records.
- A partial reply frees the frame's credit. So credit protects the relay, and its queues protect the homes.
- `PathPolicy` is the one rule. Its thresholds lie between the two measured cases: 155 and 1,550 records/s for each set.

## On 300 one-core machines

200 clients on 20 four-core machines, at the full load. One run each, on shared hosts; two phases with the same settings
differed by up to 25%.

| Step | Errors at a cold start | Write p99, ms |
|---|---|---|
| Relays, with no send interval, and a bypass after 2 s | 40.8 M, for 60 s | 1,745; about 300 on warm nodes |
| Limited bypass, links to the column opened in advance, a send interval, later hedges | 3.3 M, for 15 s | 274 |
| Also a warm-up of these paths, the compiler at nice 10, deferred standby links, and 40 load machines, of which 26 started | 0 | 155 at 65% of the load |
| The same on warm nodes, with all 40 | 0 | 187 |

The first row was worse than no relays. Every relay was late, so every client bypassed all of them and opened its 100 links
anyway. RESP batches collapsed in that build too (14.8 M errors, p99 7.4 s), and had a p99 of 303 ms with the last one.
With 10 cold clients on each load machine, 2.4 M requests failed even on warm nodes: those machines had no idle CPU for
10 s, and their handshake threads alone took 3.9 CPU-seconds.

Variants as phases of one run (`lumen-experiments/patches/relay-knobs.patch`, written for the commit "Keep cold senders
from opening links to every node"). The figure is the median of each load machine's p99 in each second.

| Variant | 200 clients | 20 clients |
|---|---|---|
| No send interval | 1,434 | **69** |
| A send interval of a quarter of the latency | 279 | |
| **That, and twice the hedge delay** | **229 to 274** | |
| That, and nodes never leave a slow home | 230 | |
| That, but homes are chosen by their reported load, not by latency | 196 to 219 | 76 to 81 |
| By reported load, with no send interval | 314 | 86 |
| By reported load, with twice the nodes' CPU term | 185 to 274 | 79 |

**So the send interval is deleted only for the direct and forwarded paths.** Relayed packets have a dozen records, which
credit never limits, and without it the slowest machines spend all their time receiving them. Choosing by reported load
was not shipped: its gain is within the noise, and it cost 20 clients 10%.

## Packets of one node

Counted with `ss` in the first build, on warm nodes: 2,800 packets/s in and 2,400 out on about 32 active links, where the
grid needs 18. About a sixth were pure ACKs. The event loop took 27% of the core, and the network tunnel 24%. Hedges and
moves between racks make the further links active. The count was not repeated on the last build.

## 1,000 clients

On warm nodes, 25 cold clients on each of 40 machines failed 6.9 M requests in their first 20 s, and none later. Their
first calls have two keys, so by reading, each began on the direct path with up to 30 links. A new sender now relays its
first 32 records. docs/scale.md has the run after that change.

**That change did not help.** At 6bc3477 the same run failed 9.7 M requests, and 12 of 39 load machines still failed some after
40 s; those with most errors had the highest client CPU time. With 10 clients on each of 99 machines, at d3b3134 and on new
nodes, every machine had errors in the first 11 s, 92,369 in all, and none later. So the lasting errors are probably a limit
of the load machines, and those of a cold start are not. Untested guess: a request is refused before its standby links
have been opened (`OperationQueue.tryHold`).

## Cold starts

The guess above was wrong. A build that counted every handshake and every cause of a failure, on 300 machines with 40 load
machines, showed three other causes. Load machines had 5 to 60% steal time.

| Cause | Evidence | Change |
|---|---|---|
| A client that is short of CPU sees every relay as late. It bypasses and replaces them, and opens standby links, and those handshakes make it later still. | 1,000 clients needed 10,000 links and opened about 85,000. Handshakes took up to 11 s. | `HandshakeLoad`: no optional link for three times the duration of the recent handshakes. A relay is replaced only while most others flow. |
| After 1 to 2 s a busy client leaves its relays, and all its traffic waited for 90 handshakes. | Acknowledged writes fell from 126,000 to 29,000 in that second. | A set keeps its relay until its own link is confirmed. |
| The client then shed the records of the sets that were still connecting, because one other queue was flowing. Nothing blocked its producer meanwhile. | All 11,718 errors of 20 clients were shed, as were all 2,335 of a burst. | The first handshakes count as a wait for credit, so producers block. Later: nothing is shed while most queues wait. |

The first three changes were measured together, once each, in one sitting and on the same machines. Only the first run of 200
clients had new nodes, which favours the second.

| New clients | Errors before; after | Write p99 of the first six seconds before; after, s |
|---|---|---|
| 20 | 11,718 and 1,794; **0** | 2.6, 3.3, 3.7, 3.9, 3.7, 3.1; 2.2, 1.5, 0.8, 0.3, 0.4, 0.2 |
| 200 on 40 machines | 0; 0 | 3.7, 3.4, 2.6, 1.9, 1.3, 0.5; 2.0, 1.7, 1.1, 0.5, 0.3, 0.2 |
| 1,000 on 40 machines | 4.05 M, for all 30 s; **137,815**, for 15 s | |

Between two bursts a client returned to its relays, so each burst began with five times the load on 10 nodes. It now returns only
after 20 sparse periods.

Errors of cluster-aware RESP (849,599) and of 3 times the load (4.3 M) in that sitting came from the one or two load machines
with 20 to 60% steal time. The Java client counted no failure there: `bench` fell behind its own schedule. Those rows need more
load machines.

## A rack that only the client reaches

The independent check's finding C. A home without a quorum holds a write until its deadline, and after 1 s sends a partial reply.
That reply stopped every hedge, at the relay and at the client. Now a partly answered attempt at a home is late after 1 s, and a
relay that has no other home to try hands the records back at 40% of the timeout.

- At first, the client did not hedge a partly answered relayed attempt, because it cannot tell a cut-off rack from a saturated
  replica set, whose load it would raise. See below.
- Letting a sender also bypass a relay whose attempt has stalled failed `SlowRelayTest` (124 failures). The probable cause is that
  the emptied queue got its whole credit again, so the slow relay was replaced later.

## A relay that is itself the limit

Seed 2041 at 19dbbe2 and seed 5821 at 1243477 had a relay with a slow CPU or link. Its partial replies freed the senders' credit
and hid its lag, so it kept accepting records, and 3.8 s later refused keys whose homes were healthy.

| Change | Result |
|---|---|
| A partly answered relayed attempt is hedged after 1 s, and its relay is avoided | Seed 2041 passes with this change alone. No seed of 10,000 fails in the product. **[Reverted](../measurements/fleet.md#1000-clients-on-40-machines).** |
| A relay sends no empty partial reply while most of its queues wait | Shipped. On 19dbbe2, seed 2041 passes with this change alone too. Each change reorders seed 5821 into another scenario, so that case is not shown to be fixed. |

Handing back every record that has waited for credit for 2 s was not built. Under uniform overload, every client would then open
links to all homes.

## Bursts on new nodes

`--burst 3` from 20 new clients, on 300 new nodes, one run each:

| Commit | Errors | Cause |
|---|---|---|
| 19dbbe2 | 24,531 | 23,773 records were shed from the queues of late relays in the first 2 s, and 758 from those of cold homes |
| ff02a53 | 0 | Relayed queues shed nothing, the others only after 45% of the timeout, and a burst leaves its relays within the period |

The price, by reading: one slow set that gets over 30 MB/s from a client can block that client for up to 2.25 s.

## The comparison with paced forwarding

Relays caused [most errors of many small nodes with one client](router.md#small-nodes-on-one-machine), so they were turned off. One machine
could not tell whether they win with hundreds of clients: on 75 small TLS nodes and 7 CPUs, 100 new clients in one JVM overloaded it
with 20,000 writes/s in every variant. From second 15 to 27:

| Variant | Writes/s | Errors |
|---|---|---|
| Paced | 6,700; 10,800 | 133,107; 73,318 |
| Relayed | 13,700; 10,000 | 43,880; 88,295 |
| An interval of 60 ms | 8,100 | 120,793 |

At 8,000 writes/s, and from second 30 on, they still failed: 34,933 and 18,124 paced, and 16,455 relayed. The generator's own progress lines stopped
for most of a phase, so its JVM is the probable limit, as in [this open bug](../bugs/overload/new-clients-collapse.md). 358eb0c was not run in this setup.
Check that one load machine sustains its 25 clients before the phases with 1,000.

### The run on 300 machines

**Relays win.** Commit 6d7011b8 with `patches/relay-switch.patch`, on 300 one-core servers and 40 four-core load machines, with TLS, real disks (commits of 1.4 ms) and a round trip of 2 ms.
40 M meters, 2.7 M writes/s. Each row is a phase of new clients on the same nodes, in this order, measured for 20 s after 20 s. Latencies are those of the median load machine.
The servers' steal time was 3 to 9% in the median and up to 64%. There was no wrong answer and no `DOWN` verdict.

| Route | Clients | Write p50; p99, ms | Read p99 | Errors in the first 20 s; later | Connections opened | Idle share of a server; of a load machine |
|---|--:|---|--:|---|--:|---|
| Paced, on new nodes | 200 | 97; 422 | 268 | 77; 0 | 67,630 | 23%; 22% |
| **Relayed** | 200 | 86; **227** | 151 | 0; 0 | 14,786 | 23%; 31% |
| A fixed interval of 25 ms | 200 | 90; 254 | 219 | 8; 0 | 63,649 | 27%; 22% |
| **Relayed** | 200 | 86; **232** | 150 | 0; 0 | 11,261 | 23%; 31% |
| Paced | 200 | 88; 418 | 232 | 13; 0 | 67,434 | 26%; 20% |
| Paced | 1,000 | 3,883; 5,014 | 4,686 | 1,876,321; 792,251 | 145,457 | 29%; 2% |
| **Relayed** | 1,000 | 232; **1,221** | 741 | 23,363; 323 | 49,194 | 25%; 5% |
| Paced | 40 | 59; 165 | 120 | 0; 0 | 24,216 | 36%; 47% |
| Sharded | 40 | 14; 29 | 39 | 0; 0 | 680 | 71%; 63% |

- With 1,000 clients the load machines were the limit, so those rows compare the clients' cost more than the nodes'.
- New paced clients had nothing acknowledged in their first second, or first three with 1,000. They still opened 900 connections a second after 20 s.
- A node received 10,000 to 12,000 TCP segments a second on both routes with hundreds of clients, and 1,400 with sharded ones. Its process used a quarter of the core, and the network tunnel most of the rest.
- The prototype (`FleetRoofline.java`: no TLS, reads or hedges; 200 forwarding clients; calls of 3 records) did no better. With a packet every 25 ms, its median client had a p50 of 119 and a p99 of 385 ms;
  with 10 ms, 323 and 1,166 ms, and only 110 clients reported. It drops a copy when a buffer is full, and acknowledged only 95 and 85% of the writes. So on these machines, packets and not Lumen's code limit forwarding.
- Intervals of 10 and 100 ms were not run in Lumen.

To repeat it, copy the unpacked build and the credentials to each machine. The nodes keep their column links in all phases, and only the clients change.

    patch -p1 <lumen-experiments/patches/relay-switch.patch      # in a copy; then build and unpack its tarball
    export LUMEN=.../bin/lumen LUMEN_CREDENTIALS=.../credentials
    # Server INDEX, from 0 to 299:
    LUMEN_JAVA_OPTIONS=-Dlumen.minRelaySetCount=25 $LUMEN cluster start --directory DIRECTORY --nodes 1 --first-index INDEX \
        --total-nodes 300 --host HOST --seeds HOST0:7400,HOST1:7400,HOST2:7400 --timeout 10m
    # Load machine INDEX, from 0 to 39. START is one Unix time for all, 30 s ahead.
    lumen-experiments/scripts/compare_relays load OUTPUT START INDEX 40 --seed HOST0:7400 --meters 40000000
    # With the OUTPUT of every load machine:
    lumen-experiments/scripts/compare_relays report OUTPUT...

The first phase also warms the nodes, so compare the later ones.

## The rule

A sparse client relays once the node that it polls has reported 12 clients, and for the rest of its life. A node with the default profile always may.

| Option | Verdict |
|---|---|
| The sender's rate for each set | It cannot separate the two measured cases: one client of 1,000 small nodes has 162 records/s, and each of 200 clients of the fleet 135. |
| The granted send interval | A node's co-replicas count as senders, so a small node grants one to a lone client too. A new client has none yet. |
| The cluster's clients, summed by gossip | Exact, but a new field that changes often. Not built. |
| **The polled node's clients** | Shipped. Behind one name for all nodes, clients forward until a node has 12, so the first 36 open all their links. |

A client that may relay now needs 80% of its traffic on few sets to begin on the direct path, not 60%. Both paths stay, so the router did not shrink.

### A second run on 300 machines

Commit ad22b4f1, which has the rule, with load machines of 6 cores, which were no longer the limit. The packet budget had granted no interval in the first run: the event loops ran or
waited for 38% of the time, and it begins at 40%. So `patches/packet-budget-by-wait.patch` adds K ms for each packet, times the share of the time in which the loop waits for the CPU. One phase each, on warm nodes.

| Clients | K | Write p50; p99, ms | Read p99 | Errors in the first 20 s; later | Idle share of a server |
|--:|--:|---|--:|---|--:|
| 200 | **0** | 81; 238 | 146 | 0; 0 | 22% |
| 200 | 2 | 89; 285 | 157 | 0; 0 | 30% |
| 200 | 6 | 97; 367 | 173 | 0; 0 | 38% |
| 1,000 | **0** | 138; 1,303 | 307 | 12,078, all in the first 3 s; 0 | 18% |
| 1,000 | 2 | 138; 2,359 | 309 | 1,175; 28 | 31% |
| 1,000 | 6 | 174; 2,359 | 594 | 7,217; 139 | |
| 40 | 2 | 50; 143 | 99 | 0; 0 | |

**Fewer packets save CPU, but no latency**, so K was not shipped. The goals, a p99 of 150 ms with 200 clients and no error with 1,000, are missed. By `ss`, a node has 2,600 to 3,300 segments a second
each way; the rest of the first run's count was the tunnel's own. It had 92 to 107 connections with 200 clients, and 230 with 1,000.

With 1,000 clients the write p99 rose from 0.4 to 2.3 s at second 9 on nearly all load machines, and stayed there. The cause is not traced. In the phase with K = 6, three nodes had 50 to 66% steal time,
and two of them got half of their copies, so senders may stay too long with such a coordinator. Writes that wait for an earlier one of their key are another guess.

One lead for the late tail of 1,000 clients remains: reads did not have it, and `bench` sends 1% of its writes to 16 meters of each client by default. A run with `--hot-percent 0` would tell.

## The first 3 s of 1,000 clients

The run above recorded no kinds of errors, so its cause is inferred. One load machine, with less CPU, shows errors in the same seconds: 25 new TLS clients in a new JVM on one CPU, 20,000 writes/s, and 75 warm small nodes on four other CPUs of a Xeon VM.

    lumen-experiments/scripts/measure_new_clients 0-3 4 NEW/bin/lumen OLD/bin/lumen NEW/bin/lumen ...

A client opened its relay links at its first request. Those handshakes and the cold JVM left almost nothing acknowledged for 3 s, and the backlog then expired. Now **an idle TLS client opens those links within a second of connecting.**
Its first 32 records would open most of them anyway. Alternating runs, with the load 10 s after the JVM's start:

| Client | `TIMEOUT` and `UNAVAILABLE` | `OVERLOADED` | Writes acknowledged in the first 3 s |
|---|---|---|---|
| 0f5d54d | 13,332; 7,444; 16,507 | 9,459; 14,165; 21,803 | 330; 133; 295 |
| With early links | 1,020; 524; 1,240 | 13,410; 4,672; 13,736 | 3,002; 7,972; 6,899 |

With two CPUs for the JVM, and 90f76952 as the new client. The nodes were still warming up, and each new run followed an old one, which favours it:

| Start of the load | Errors, 0f5d54d | Errors, new | First second's write p99, s: 0f5d54d | New |
|---|---|---|---|---|
| After 10 s | 3; 648; 0 | 0; 0; 0 | 4.6; 5.3; 3.7 | 2.5; 1.7; 1.0 |
| Once the last client has connected | 5,665; 7,594; 7,483 | 4,449; 2,135; 1,928 | 6.9; 6.8; 7.6 | 6.8; 6.9; 6.2 |

**It gains nothing for a client that sends at once**, or after more than 30 s, when unused links have closed. `bench --start-at` leaves such idle time, so report runs with and without it. The remaining errors are probably the JVM's compilation on that one CPU; it was not profiled.
