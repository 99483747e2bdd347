# The data path: direct and forwarded, paced output, credit

Status: current.

## Problem

Release 0.1.0 had a write p99 of 1,118 ms on 300 one-core machines with default settings, and RESP
collapsed there. A packet costs as much as dozens of records, and every client sent to every node. On
one idle machine, p50 was 8.5 ms, of which 4.7 ms was the event loop's sleep.

## Design choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Local vote of a node | The node is a home like any other, behind an in-memory link | A separate local branch: the quorum rules would be written twice |
| Direct reads | Two homes return whole records | Values from one and versions from the other: about 4% fewer bytes (computed), but a third round trip when the second is newer |
| Retries | Each is a new round with new votes, on established connections only | Carrying votes over: the run announcements would have to survive a voter's restart |
| Metrics | The caller's router counts; a client reports to a node every 100 ms | Counting at replicas: wrong under pauses and retries |
| Full table | A home lists the records that it refused; once no quorum has room, the coordinator sends `OVERWRITE` | Refusing whole frames: they merge many callers, and overwrites must proceed |
| One connection per pair | Each direction keeps its own handshake; the lower disk ID's connection wins | A symmetric handshake: the witness rules would have changed |

**A livelock that seed 30 found.** A node that had taken a new disk ID adopted the connections that its
peers opened for the *old* ID, and dropped its own each time. An unrelated timing change made the seed
pass; we went back to the failing code to find this. A handshake now names the disk that it expects.

## Measurements

All on shared one-core virtual machines behind a user-space tunnel (2 ms round trip), with TLS, 9,000
writes/s and 1,333 reads/s for each node, and four-core load machines. One run each, so differences under
about 10% mean nothing. Most rows are phases of 7 to 9 s within one run, with constants changed at run
time in a patched build; their figure is the median of the load machines' per-second p99, in ms.
"Per call" is the latency of a `putAllAsync` of about 34 mixed keys, which is that of its slowest node.
The prototype reports latency per record.

### 30 machines

| Change | Write p99 per call | Read p99 | Machine CPU |
|---|---|---|---|
| Sharded, client interval 3 flush times + latency / 4 | 24 | 31 | 41% |
| Sharded, fixed 2, 3, 4 ms | 10.8, 9.9, 11.3 | 18, 17, 17 | 39, 35, 34% |
| Sharded, 3 ms, reads ask all three homes | 13.7 | 12.1 | 36% |
| Forwarded (forced), intervals near 1 ms | 54 to 64 | 50 to 58 | 60 to 70% |
| The same without hedges | 64 | 57 | |
| Forwarded, fixed 2, 3, 4, 6 ms | 44, 41, 40, 42 | 40, 36, 37, 39 | 61, 50, 48, 37% |
| Answers wait for the node's next flush, instead of leaving at once | 48 instead of 40 | 44 instead of 38 | |
| CUBIC instead of BBR | 52 instead of 48; 40 instead of 40 | | |
| JIT compiler threads at nice 19 | 45 instead of 52; 41 without it once warm | | |
| Hedge after one mean latency instead of two | 43 instead of 40 | | |
| Prototype, per record: direct; one rack | 8.5 to 14.3; 16.6 (p99.9 31 to 34) | | 30%; 48% |

Wrong guesses: BBR's pacing, the compiler's priority and the hedge delay made no clear difference.

### 300 machines, all keys

| Step | Write p99 | Machine CPU |
|---|---|---|
| Prototype, one rack, per record (first set of machines) | 51 (46 to 86) | 56% |
| Interval = max(4 flush times, latency / 2); per call; one record per call | 370; 100 | 69%; 61% |
| The same machines, fixed 4 ms at nodes and 8 ms at clients | 160; 88 | 64%; 55% |
| The same, 3 ms and 12 ms, one record per call | 76 | 56% |
| Second set of machines, 6 flush times, two records per call, nodes still compiling | 688 | 71% |
| Senders leave a home that is 1.4 times slower than the median | 762, then 228 | 68% |
| Hedge after four mean latencies | 110 | 67% |
| Client interval of 9 instead of 4 flush times | 82 instead of 118 | 65% |
| **Hedge delay from each replica set's own latency, and the three rows below** | 80 to 85; per call 94 | 55% |
| Without the interval from the machine's CPU load; with 1.8 times that interval | 92; 92 | 67%; 50% |
| Without each set's own send interval | 86 | 55% |
| Without any latency term in the node's interval (shipped) | 86; per call 93; cluster-aware RESP 148 instead of 179 | 55% |

The tail came from a few replica sets on slow machines. With one mean latency for all sets, those were
always "late", so every client hedged into all three homes: 20 client links on each instead of 7, on the
machines that could least afford them. The gain of leaving slow homes is **not isolated**: the nodes were
warming up during those phases, and stopping further moves later changed nothing (84).

### Batches at arbitrary nodes

| Step | Result at 2.7 M writes/s |
|---|---|
| Each node forwards within its rack: 100 links | Collapse. A flush takes 8 to 27 ms; CPU 72% plus 20% steal; 398,000 writes/s |
| Two hops through a 10 by 10 grid: 18 links | A flush takes 0.6 to 1.8 ms, and median CPU is 37 to 51%. One slow set stalls its column, and so every batch. The interval also fed on the two-hop latency, and stayed at its cap of 50 ms |
| No latency term; each set's own hedge delay | 16 to 58 ms for a hop between healthy nodes. Four machines stay at 91 to 100% (compiler, collector, handshakes), and the run still fails |
| A stalled relay is bypassed only with a converged estimate, and from the resend budget | The full rate with 0 errors, but p50 274 ms and p99 2.7 s |

A batch of 270 mixed keys touches nearly every set, so the slowest machine decides its latency.

### The last run on 300 machines

docs/scale.md has its figures. Sharded clients had a p50 of 17 ms, where a tuned build had shown 9. The
clients' logs showed two stable states: a flush of 1.5 ms every 12 ms, or of 0.3 ms every 2.4 ms. A direct
client spends an eighth of its time on encrypting and copying bytes, so an interval of eight flush times
sustains itself at any length. `Pacer` now counts only 16 KiB for each connection.

| Clients, in the order of the runs | Write p50 | Write p99 | p99 of the median load machine | Machine CPU |
|---|---|---|---|---|
| Before, with faults | 17.4 | 50 | 33 | 27% |
| After | 9.0 | 29 | 18 | |
| After, with faults | 9.4 | 42 | 19 | 34% |
| Before | 17.8 | 49 | 31 | 25% |

The nodes ran the earlier code in all four. Batches of all keys had 50 / 107 ms after the change, without
faults. A sweep of each set's send interval changed nothing; the same sweep failed to vary the flush
factor, which the constructor had already copied. On one machine at 1.8 M writes/s, three alternating runs
used 3.29 to 3.38 server cores before the change, and 3.24 to 3.36 after it.

A burst on 30 machines had reported 6.1 M wrong answers. The defect was in `bench`: four load processes
chose their sequences when they started, and then waited for `--start-at` while another run wrote higher
ones. The reported sequences carry that run's start time, and the two processes that started later saw no
wrong answer. Sequences now derive from the start time. The burst on 300 machines had none.

A refused hedge ended a write as `TIMEOUT` at once, although its first attempt was still open. It now waits
for that attempt. This may explain the early timeouts in flow-control-runs.md; that run was not repeated.

## What the direct path costs a client

At 135,000 writes/s and 20,000 reads/s, a load process used 0.73 cores and 6,100 packets/s when sharded
(direct, 15 links), and 0.67 to 0.8 cores when forwarding to 10 links; both include generating and
checking the load. Direct sends three times the bytes. journal/measurements/one-machine.md has the cost per write.
With one record per call, 155,000 calls/s are near the limit of one client's I/O thread on these
machines: a cold client needed 10 to 25 s to catch up, and the slowest of 20 never did.

## Known limits

- A relay estimates the size of a read's answer from its own table, which lacks those keys, so only the
  limit on each result and on the number of requests bounds that memory.
- A hedged or retried write can meet a later write of its own key, and then reports `SUPERSEDED`.
- At saturation the slowest home misses copies, because it must not slow the other two.
- A new node whose relay stalls after accepting a batch can report `TIMEOUT` for keys with healthy homes:
  the timed bypass needs 32 latency samples. Found by reading, not reproduced.
- Cluster-aware RESP had a p50 of 19 ms on 30 machines in an early build, and 98 ms at 4cc93a6. The cause
  is unknown.
