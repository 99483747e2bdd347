# 200 new clients got under 10% of the goodput of CPU-bound nodes

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Partly fixed.** The [link plan](../../decisions/link-plan.md) has since restored the goodput from second 10 on.

**Found by** an independent stress tester (a model), with three TLS nodes that have 10% of a CPU each, and serve the same load from 4 clients.

**Cause of the lasting collapse.** A client closed its poll of the ring when that was late, and opened another connection. Those handshakes
kept the nodes late.

**Fix.** [A late poll stays open](../client/connect-first-seed-down.md). With that alone, the hedges still kept a node's handshake thread at about a fifth of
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

## A second attempt

The script still collapsed, to 2% in three of three runs on a busy machine. The threads' CPU times and the connection counts show two states.

**A handshake storm, which is open.** Of a node's 100 ms of CPU in each second, the compilers take 30 to 40, and the event loop and the handshake thread about 30 each. A handshake
costs 2 to 3 ms, so 200 outlast the timeout of 10 s. The clients then open up to 100 connections each second, and abandon most of them. Links between nodes time out
too, and nodes briefly report `LARGE_PACKETS_DROPPED` and become `SLOW`.

| Attempt; one or two runs each, on a shared machine | Result |
|---|---|
| Suspicion and handshake timeouts of 8 times the recent wait, up to 30 s; no poll of a node that is late | About 30% fewer connections, but goodput of 0%, against 4% without it in a run at the same time. Once most are connected, their requests time out. Suspicion had probably been shedding that load. |
| Longer timeouts, one accept for each turn, no handshake for an abandoned connection, and up to 8 pools of credit | 4%; with one small packet in flight for each queue, 14% |
| Longer timeouts, one small packet in flight, and at least 32 KiB of credit | 55 to 67% from second 44 on, against 10 to 32%. Not kept: 200 such credits are seconds of a slow disk's work. |
| A longer timeout for established links | Unsafe: `InactiveHomes` relies on the 10 s. |

Not tried: a node that admits no further client while its event loop is behind. It cannot tell a client from a peer before the handshake, so that could lock out its co-replicas.

**Starved writes, which is improved.** A run that left the storm stayed at 10 to 32% for 60 s, while about 90% of its reads succeeded. Reads are too small for credit to limit them, their
packets kept the latency high, and the writes' credit decayed with their rate. Now a client spaces its reads by twice the excess latency. In the simulator, goodput rose from 30% to 76%.
On processes, the storm hid any gain. The cost: at latencies above 100 ms, an overlapping read can wait for one more round trip, up to a fifth of the timeout.

**Tests.** `ClientConnectTest.slowPollsOpenNoFurtherConnection` and `OverloadTest.smallReadsOfManyClientsDoNotStarveTheirSmallWrites`. `stress/many-clients-cpu-bound-nodes` stays as an expected failure.

## A third attempt

It removed wasted handshakes. **No change was kept**, because none raised the goodput clearly.

- **A:** a node closes a peer-port connection without a TLS handshake if the client has already closed it.
- **B:** a node runs at most four peer-port handshakes at once, the newest first. A slot is freed when its connection reaches the event loop, or after 2 s.
- **L:** a client sends no hedged poll to a node whose router link has failed, or is 500 ms late.
- **P:** once a client has a ring, each new source of its polls uses the router's link.
- **S:** `SilentLinkChecker` is off. That only measures its cost: it would slow the failover behind a proxy.

The table has the goodput in seconds 20 to 45. Each column is four concurrent runs, at load averages of about 150 to 730 on 32 cores.
The script's phase with 4 clients was shortened from 20 to 7 s. No run had a wrong answer.

| Change | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| None | 9% | 3% | 4%, 18% | 8%, 8% | 6%, 6% | 20% |
| A | 13% | | | | | |
| A, L | | 1% | | | | |
| A, P | | 4% | | | | |
| A, P, S | 41% | 4% | | | 4% | 34%, 17% |
| A, B, P, S | 27% | | | | 2% | 26% |
| P, only for hedges, and while the router's link is open | | | 3%, 2% | 3%, 5% | | |

**Ending the storm is not enough.** With A, P and S, all five runs opened at most 6 connections in their last 10 s, against 7 to 1,058 without a change.
Yet their goodput in those 10 s was 8 to 46%. In the one of column 5, the compilers still took 40% of the nodes' CPU, the heartbeat threads 11%, and the event loops only 43%.
In every run, at least 600 connections were opened in the first 10 s, which is one from each client to each node.

Not tried: a client that keeps to one home while all three are late. It must not slow the failover from a paused home.
