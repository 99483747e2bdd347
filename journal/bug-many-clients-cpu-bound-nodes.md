# 200 new clients got under 10% of the goodput of CPU-bound nodes

**Partly fixed.**

**Found by** an independent stress tester (a model), with three TLS nodes that have 10% of a CPU each, and serve the same load from 4 clients.

**Cause of the lasting collapse.** A client closed its poll of the ring when that was late, and opened another connection. Those handshakes
kept the nodes late.

**Fix.** [A late poll stays open](bug-connect-first-seed-down.md). With that alone, the hedges still kept a node's handshake thread at about a fifth of
its CPU for 35 s. So the first hedge now waits for four times the latency of recent polls, from 1.5 to 6 s. The cost: after such a phase, a
client needs up to 6 s to leave a source that has stalled.

| Client | Goodput in seconds 20 to 45 | `TIMEOUT` or `UNAVAILABLE` |
|---|---|---|
| Before | 7% | 241,767 |
| Late polls stay open | 43%, 24% | 1,647; 39,223 |
| That, and four times the coalescing interval | 51% | 6,911 |
| The same, also for an idle queue | 43% | 40,897 |
| Late polls stay open, and at least 16 KiB of credit | 19% | 70,988 |
| The same, and twice the coalescing interval | 18% | 90,444 |
| **Late polls stay open, and the hedge delay follows the latency** | 61%, 58%, 100% | 2,087; 1,807; 5,504 |

Each figure is one run, at load averages of about 40 to 250 on 32 cores, so only large differences mean anything.

**What remains.** In the profiled run with 61%, the first handshakes took 15 s, in which clients refused requests as `UNAVAILABLE`: a client cannot tell
a node that is silent for 3 s from a paused one. The C2 compiler then took 33 to 45% of the nodes' CPU, and 3 to 4% of the reads timed out.

**Test.** `ClientConnectTest.slowPollsOpenNoFurtherConnection`. `stress/many-clients-cpu-bound-nodes` stays as an expected failure.
