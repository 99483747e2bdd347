# The router: one state for each peer, and one function for the route

Status: current.

## Problem

The routing policy had 18 classes, 2,948 lines and 71 constants, with a dozen meanings of "slow". It now has 14 classes, about
2,720 lines and 49 constants. **That is less of a reduction than planned:** most rules turned out to have an effect, and relays remain.

- `PeerState`: a status (`VOTING`, `PENDING`, `UNAVAILABLE`), a capacity, a lag, and one time until which the home is avoided. That time
  replaces the refusal penalty, its extension, the coordinator trial and the busy penalty, and returns senders gradually.
- `RoutePolicy`: a record with no side effects, which returns a sealed `Route`.
- `OperationQueue`: a request that cannot meet its deadline is refused unsent. After that, the set keeps only its share of the memory.

## One rule at a time

Each of 32 rules was disabled under 133 simulated load, relay and refusal cases (`patches/router-rules.patch`). The runs marked * ended
after 110 to 132 cases.

| Result | Rules |
|---|---|
| No failure; deleted | Credit of an idle queue; extension of a penalty; a relay's lag; leaving homes above the median latency; choosing the rack by its senders; the longer hedge delay of sparse traffic*; relay pacing*; shedding before an expiry; the separate fallback delay after a stall |
| No failure; kept, because a seed or a real network had needed it | The wait for a third home's capacity; uplink detection; the distance in the hedge delay; no standby links before the latency has converged; the first producer limit |
| Failures; replaced | Coalescing, by the send interval; coordinator trials and busy coordinators, by the two rules below |
| Failures; kept | No hedge under overload; no late resend; free resend of lost frames; the budget's share (1,599.8 against 1,600); pipelined frames; wait reports; replacing, keeping and bypassing relays; shedding after an expiry; the mean in the margin; cut-off homes; awaited homes; overdue standby links; the refusal penalty |

The loss of the rack choice was not measured on many machines. A few clients can now prefer one rack by chance.

## A standing queue

Writes/s in the simulator. The capacities are 2,000 and 3,000.

| Version | 8 forwarding clients, 10 seeds: mean; least | `SharedHomeTest`, forwarding, 5 seeds |
|---|---|---|
| A trial every 3 s; a new route waits for the earlier writes | 1,448; 1,290 | |
| And no change of coordinator below 2 s of lag | 1,544; 1,415 (with rarer trials) | |
| That, and no wait for earlier writes | 1,522; 1,440 | 2,036 to 2,463 |
| Without the 2 s | 1,525; 1,399 | 2,511 to 2,679 |
| **No trials: each home's credit in turn** | 1,512; 1,447 | **2,665 to 2,744** |
| **And spacing by the latency** | **1,582; 1,502** | |

The wrong guess was that a sender should hold one coordinator's credit. The pools bound the sum anyway, and one coordinator left the homes idle.
`WriteChain` keeps outcomes exact in any order, so the wait for earlier writes is gone.

A coordinator needs twice a replica's CPU. So while at most three sets wait, their sender writes directly for 20 s. Eight nodes then get 62 to 64% of three
slow homes instead of 39%, from 3 to 11 s after the fault. In one seed, the next 5 s had about 80%. **The goal of 90% is missed.** Since the sets share a coordinator's credit, five seeds give 67 to 77%, and 71 to 81% in the next 14 s. In one, the homes stored 93% of their capacity in copies for 10 s, and less later.

## Small nodes on one machine

The regression after 8fcc7be has three causes. All runs had a thirtieth of a CPU and 54 writes/s for each new node, on a busy machine, once each.

| 180 nodes on 6 CPUs | Errors in 40 s | Write p50 |
|---|---|---|
| 8fcc7be | 0 | 162 ms |
| 258f264f | 12,365 | 1,409 ms |
| The same without relays | 108 | 1,393 ms |

1. **Relays** sent one client's traffic through a few nodes, each with one credit and the same CPU share as the others.
2. **8fcc7be spaced forwarded packets by their latency**, and later commits did not. A node grants no interval to its only sender.
3. **First use.** A node's first requests took about 230 ms of CPU, which is 7 s of its share. Later, half of its event loop is the interpreter.

12 nodes under one cgroup quota, forwarded; errors in 15 s. Compare only within a column, because the host's speed varied.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Neither change | 4,002 | | |
| Spacing by the oldest attempt's age | 4,301 | | |
| AOT cache, without its profiles | 4,025 | | 142 |
| **Both** | 249 | 79 | **0**; p99 1.2 s as shipped |
| A warm-up of 3 s; with spacing | | 2,092; 174 | |

Spacing by the sustained latency had 1,800 and 2,500 errors in another run; it follows two round trips late. With the cache's profiles, the compiler took
11 instead of 8 ms/s. The cache adds about 27 MiB of shared pages to the resident set, and 1 to 4 MiB of private ones. The warm-up took 2.8 instead of 1.1
CPU-seconds for each start. On 60 nodes with 2 CPUs, the cache without spacing had 3,997 errors, and 8fcc7be none; that was not repeated with both.

A blocked producer also made its other queues look idle, which kept the producer limit on. A queue now counts for one timeout; that was not measured alone.

### The compiler's thresholds

In such nodes the event loop takes 16 ms/s, C1 9 and the heartbeats 4, for over 30 s. No call tree dominates the loop's profile: at a few packets a second, its methods stay in the interpreter.
30 new nodes on each of four reserved CPUs, side by side, three runs, with `bench` for 20 s after 10 s and no pauses:

| Variant | Errors, all in the first 10 s | Write p50, ms | Write p99, ms | CPU of a start; private memory |
|---|---|---|---|---|
| Before | 11; 4; 343 | 395; 322; 401 | 2,146; 655; 1,098 | 1.7 s; 49 MiB |
| C1 at nice 5 | 0; 0; 34 | 379; 299; 365 | 1,507; 836; 1,343 | The same |
| **Shipped:** a tenth of the thresholds, less inlining, the AOT profiles, and classes initialized at the start | 9; 0; 40 | **168; 131; 162** | 1,090; 545; 938 | 1.9 s; 55 MiB |
| Both | 0; 0; 4 | 228; 170; 228 | 1,753; 791; 1,704 | The same |

The median is the only clear gain. With 12 nodes under one quota, the parts had these errors and medians, in one to six runs:

| Variant | Errors | Write p50, ms |
|---|---|---|
| Before | 0 to 1,375 | 514 to 1,090 |
| Seven times the thresholds | 1,718 | 1,139 |
| Less inlining | 92 | 594 |
| Profiles and initialized classes; also less inlining | 442 and 581; 4 and 5 | 383 and 399; 375 and 399 |
| Low thresholds and less inlining; also profiles | 443 and 704; 60 and 818 | 209 and 251; 197 and 221 |
| **All four** | 2 to 147 | 188 to 240 |
| All four, with a fiftieth of the thresholds | 77 and 724 | 160 and 202 |

A scratch cluster before the start did as well once, but costs 14 MiB and 1 to 2 s. Without the AOT cache, the shipped options cost 13% more CPU at the start, and 11% at 30,000 writes/s, in one run on shared CPUs.

## A machine stalls

    NODES_PER_MACHINE=1 with_ram_disk lumen-experiments/faults/machine-stall.sh --meters 2000000 --write-rate 450000 --clients 3

Seven CPUs, a round trip of 2 ms, the log in memory, one run each. The figures are the worst second's p99, in ms.

| Build | Usual: write; read | Pause and resumption | Kill |
|---|---|---|---|
| 358eb0c | 19; 10 | 24; 44 | 23; 12 |
| Rebuilt, avoiding a home for 1 to 2 times its outage | 15; 9 | 26; 34 | 18; 25 |
| **Shipped:** for 15 to 30 s if it missed copies | 16; 9 | **19; 12** | **19; 13** |

**The 200 ms of separate machines did not appear**, and neither in the simulator. Two findings:

- Beside a home that refuses new keys, the death of another stalled all writes for 252 ms, even after its port had refused the connection. That fits
  the 257 to 270 ms after a kill, on disks that were nearly full, but is not proved to be their cause. Fixed: `PrematureRefusalTest`.
- The slow reads need write-backs for the copies that the resumed home missed. It is now avoided for 15 to 30 s.

With four nodes on each machine, 8 CPUs were too few: seconds with no fault had up to 432 ms. Nothing explains the 214 to 233 ms of a pause.

## A slow set still blocks a producer

For its first 2 s, a lasting slowdown is the same execution as a short one. `BlockedProducerTest` requires that the short one is refused nothing, and
`OpenBugsTest.slowReplicaSetBlocksProducer` that the producer continues within 1 s. With bounded memory and one producer thread, no rule does both.

## Two defects that single seeds showed

Both appeared when the [links changed](link-plan.md) the order of events.

- **One of eight clients got 71% of its share** of CPU-bound nodes, in 1 of 6 seeds before that change and 2 of 6 after it. It took its late probes for a congested uplink, and forwarded.
  The probe of a home that paces its senders no longer counts: 0 of 10 seeds. This may be the client that got every refusal on real machines; that is not shown.
- **A coordinator behind a slow rack uplink refused writes** after 1.2 s, and the sender took that as the homes' answer, in 2 of 30 seeds of `SlowRelayTest`. A first refusal
  that took over 500 ms is now sent to another home, within three quarters of the timeout and the resend budget. With half of the timeout, 1 of 30 seeds still failed.
