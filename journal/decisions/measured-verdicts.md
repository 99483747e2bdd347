# `SLOW` needs a measured cause

Status: current.

## The problem

[The comparison of copies](slow-state.md) shows that a home misses copies, but not why. The rules around it guessed: 10 ms of commit age was a slow disk, any wait of a sender was overload, and any idle time was a gap
between bursts. Each guess had a bug. The invariant is now: a node that would keep up is never evicted, and no verdict names a cause that was not measured. Conversely, a home that keeps failing to store its copies is `SLOW`.

## The rules

A sender drops copies only while a home is late. So a resource that costs a fraction of the copies must have made writes late for a similar fraction of the time. One sample of the disk and the event loop serves both sides:
it is the cause at the home that misses copies (`DelayEvidence`), and the excuse at its co-replicas (`SaturationCheck`).

| Question | Measurement |
|---|---|
| Does the deficit persist? | 30 s of writes, or three bursts over 30 s |
| Is it overload? | The share of the copies that co-replicas received while they were saturated |
| The disk? | Writes wait for a later commit, or two commits outlast the credit, which includes the disk's fixed latency |
| The CPU? | A lag of 125 ms, or a utilization of 80% without repair's share |
| The link? | `InboundProbe` fails at the rate of the time with writes |
| None of them? | A sender's path. There is no verdict, and an earlier one ends. |

## Options that failed

Most were found by `VerdictPhase`, run on 300 to 2,000 fresh clusters each time.

| Option | Result |
|---|---|
| Compare commit ages with the co-replicas' | Rejected by reasoning: a disk of 60 ms beside two of 1 ms keeps up too. |
| Drop the senders' reports, as the cause is now measured | Rejected by reasoning: a busy event loop beside one disconnected client would be a verdict. |
| Attribute the cause over all 30 s at once | 6 false verdicts in 300: one stall explained a congested path's deficit. It is now attributed for each window. |
| The age of the commit in flight | Commits of 180 ms are old enough for only 30% of the time, and slow disks were missed. The previous commit's duration counts too. |
| Only long or full commits | While another sender waits, a home grants so little credit that a saturated disk has commits of 60 ms. Those count if their size explains them. |
| Saturation only from senders' waits | 2 false verdicts in 300: the homes' queues absorbed most of each burst. |
| Late for half of the missed fraction | 1 slow disk in 2,000 runs was missed under bursts, in which the credit starts small. A quarter is enough now. |
| A failed probe always names the network | 2 in 2,000 were starved, pausing event loops. |
| Spare capacity only for as long as the waits last | A slow client uses each home in turn, and the verdict lapsed. |

## Limits

- Stalls of 20 s within 30 s beside a congested path are `SLOW_CPU` until the next evaluation, 30 s later.
- Between bursts a link is idle, so one with over 70% of the bursts' rate passes the probe.
- Pauses that cover the bursts hide a slow resource: 1 slow link in 2,000 runs was not found in 150 s. `VerdictPhase` no longer combines all three; `SlowStateLoadTest.pausesThatCoverEveryBurstHideSlowHome` is its expected-to-fail test.
- On a connection that the peer has opened, the probe assumes no round-trip time. By calculation, that fails it from about 45 ms on at a fleet node's load.
- A hung disk can be `SLOW_DISK` as well as stalled, until 9 s after the hang. That cause is measured, so it was left.

## The simulator

`VerdictChecker` compares each verdict of every seed with the simulated machine. About one seed in ten ends with `VerdictPhase`: bursts, recurring pauses, fsync latency, a congested path, stalls around idle time and
overload must give no verdict, and a slow resource must give the right one.
