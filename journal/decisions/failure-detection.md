# Dead or busy

Status: current.

## Problem

A 2 s stall must cost nothing, and a death must be known within seconds. A single timeout cannot do
both. This entry reproduces the cascade with a naive design, then measures each mechanism by itself.
The choice of phi model is in [failure-detection-phi.md](failure-detection-phi.md).

Simulated figures do not depend on the hardware; each is one seed. Real ones are from a shared 32-core
AMD EPYC VM.

## The cascade

```sh
lumen-experiments/scripts/run detection.CascadeExperiment
LUMEN_JAVA_OPTIONS=-DpauseSeconds=5 lumen-experiments/scripts/run detection.CascadeExperiment
```

The control is `NaiveDetector`: every node judges every other, with normal phi at threshold 8 on 1 s
heartbeats, on its event loop. One suspicion reroutes the node's requests and repairs its data.
`LoadModel` makes each event loop a FIFO queue. **Its costs are assumptions, not measurements**: repair
is unthrottled, and a copied record costs as much as a replica write. So the table shows which feedback
loops exist, not how large they would be in production.

One of 300 nodes pauses for 2 s. Each cell is: nodes excluded in the next minute / GB repaired /
share of requests that timed out.

| Design | 10% utilization | 25% | 60% |
|---|---|---|---|
| Naive | 300 / 54 / 0% | 300 / 74 / 13% | 300 / 88 / 41%, and still all excluded after 60 s |
| + only co-replicas observe | 9 / 0.8 / 0% | 300 / 313 / 44% | 300 / 126 / 56% |
| + local health | 1 / 0.1 / 0% | 100 / 15 / 0% | 300 / 86 / 38% |
| + heartbeat thread | 296 / 27 / 0% | 296 / 27 / 0.7% | 296 / 27 / 10% |
| + two racks must agree | 1 / 0.1 / 0% | 300 / 202 / 28% | 300 / 145 / 38% |
| + no repair on suspicion | 296 / 0 / 0% | 296 / 0 / 0% | 298 / 0 / 0% |
| + 3 s pause margin | 0 | 0 | 0 |
| the same, with a 5 s pause | 296 / 27 / 0% | 300 / 54 / 4% | 300 / 66 / 30% |
| + kernel probe (2 s or 5 s pause) | 0 | 0 | 0 |
| Shipped detector, but repairing on `BUSY` | 100 / 153 / 0% | 300 / 27 / 0.3% | 300 / 27 / 11% |
| **Shipped detector, repairing on `DOWN`** (2 s or 5 s) | **0** | **0** | **0** |

Each "+" row adds that one mechanism to the naive design. There are two separate loops. The paused node
wakes and accuses everyone, which is the 296. And repair delays the heartbeats of the nodes that do it,
which are then repaired in turn. Local health and corroboration stop only the first loop; a heartbeat
thread and a cheap reaction stop only the second.

Wrong guesses:

- Fewer observers looked like a pure gain. Alone, it made things worse at 25% load: 313 GB against 74.
- A better detector is not enough. With the naive reaction, the shipped detector cascades too, and at
  10% load it was still doing so after a minute: honest load reports feed the loop faster than late
  heartbeats do. `BUSY` must stay free of any costly reaction.
- A pause margin only moves the problem to the next longer pause.

## Each mechanism in the shipped classes

```sh
lumen-experiments/scripts/run detection.AblationExperiment
```

90 simulated nodes, each fault 20 times. The fault columns count false `DOWN` verdicts at the node that
saw the most. "Suspects" counts healthy peers that a node suspected on waking from a freeze. A freeze
silences the kernel too; "no input" is a node that receives nothing for 20 s.

| Mechanisms | 2 s pause | 5 s pause | 20 s pause | 5 s freeze | No input | 5 s pause, 10% loss | Suspects | Kill detected | Silence detected |
|---|---|---|---|---|---|---|---|---|---|
| None | 20 | 20 | 20 | 49 | 697 | 21 | 196 | 1.2 s | 1.6 s |
| Only the kernel probe | 0 | 0 | 0 | 20 | 697 | 17 | 196 | 0.6 s | 1.6 s |
| Only the pause margin | 0 | 0 | 20 | 0 | 232 | 0 | 196 | 6.2 s | 6.2 s |
| Only local health | 20 | 20 | 20 | 20 | 697 | 21 | 0 | 1.2 s | 1.6 s |
| Only corroboration | 20 | 20 | 20 | 20 | 0 | 20 | 196 | 1.2 s | 1.9 s |
| All but the kernel probe | 0 | 0 | 20 | 0 | 0 | 0 | 0 | 6.2 s | 6.2 s |
| All but the pause margin | 0 | 0 | 0 | 20 | 0 | 0 | 0 | 0.6 s | 1.9 s |
| All but local health | 0 | 0 | 0 | 0 | 0 | 0 | 196 | 0.6 s | 6.2 s |
| All but corroboration | 0 | 0 | 0 | 0 | 232 | 0 | 0 | 0.6 s | 6.2 s |
| **All** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.6 s | 6.2 s |

Each of the four covers a fault that the others do not. The one real trade-off is the margin: without
it a silent machine is `DOWN` in 1.9 s, but so is every virtual machine that freezes for a migration.
Requests do not wait for the verdict, so 4 s more cost little, and the margin stays.

A helper's objection and the load reports are on in every row; they were not measured alone. Local health
first showed no gain at all, because the metric used `SIGSTOP`: the kernel queues the heartbeats, and the
simulated node reads them before it publishes a view. It matters when the input is lost too.

## Smaller decisions

- **Local health is a clock**, not a flag that the tick sets. After a pause, a helper's report or a probe
  result can run before the tick; on a clock that skips pauses, the order does not matter.
- **A stuck disk or event loop is declared by the node itself.** If observers declared it, the node's
  healthy heartbeat thread would refute them, over and over.
- **Queued bytes do not make a node `BUSY`.** They are reported, but queues also grow on the healthy peers
  of a stalled node.
- **`BUSY` is gossiped only after 5 s.** Otherwise each short pause would be two broadcasts.
- **The top-up walk stopped after 16 nodes at first.** That passed at 30 nodes, but at 1,000 left a node
  with one observer in its rack. The limit is now 64.

## Real processes

`lumen-experiments/scripts/dead_or_busy.py`, 30 nodes. Pauses overlap in pairs within one rack. The machine
was oversubscribed by other work: a load average of 80 to 200, with 2 to 3 cores of steal time. The
detection times are in `docs/failure-detection.md`. No run had a false verdict or a wrong answer, and the
`DOWN` lines in the logs of the kill and silence run were exactly one per target and peer.

| Scenario | Client errors at 30,000 writes/s | At 9,000 writes/s |
|---|---|---|
| No fault, 300 s | 11,072 | not run |
| 200 pauses of 2 s | 0 | 0 |
| 20 pauses of 5 s | 61,019 | 0 |
| Broken links; 10% loss | 0; 0 | not run |
| 5 kills | 748 | 0 |
| 3 silent machines and a frozen process | 122,027, of them 6,403 timeouts | 0 |

So the goal of no client errors was **missed** at 30,000 writes/s on this machine. All but the timeouts are
`OVERLOADED`, also with no fault, and the slowest ones have a latency of exactly 5 s, which is how `bench`
records operations that it fell too far behind to send. That points to the starved single generator thread,
but only a run on a quiet machine can confirm it. Latencies from these runs mean nothing.

The script first timed a return from the `cluster start` command, and missed 3 s with 3.3 to 5.1 s at 12
nodes. Nearly all of that is starting two JVMs, which took up to 15 s under this load. It now prints the
start apart, and applies the limit from the moment the node listens. One later run reported 5.1 s even so, while the
nodes' logs show 0.14 s from listening until `ALIVE` on the last node. The script was polling the port while the launcher
still ran, and the launcher binds it briefly to check that it is free. It now waits for the launcher to exit.

## On an idle machine

`dead_or_busy.py --write-rate 18000` on an otherwise idle 8-core VM, 30 nodes: every scenario had 0
client errors and 0 wrong answers, and the pauses, broken links and 10% loss caused no verdict and no ring
change. Until `DOWN` everywhere: 0.66 to 1.19 s after a kill, 6.2 to 6.3 s for a silent machine, 30.2 s for
a frozen process. Until `ALIVE`: 0.10 to 1.07 s. Write p99 was 21 ms during the 5 s pauses. It was 399 ms
over the 2 s pauses, which come first and have no warm-up, so they include the cold start of 30 JVMs.
