# Finding a node that is neither dead nor busy

## The problem

Heartbeats show that a process runs, not that it stores. `lumen-experiments/faults/problem-times.sh` on commit
8fcc7be (three processes, TLS, 27,000 writes/s) applied six faults for 50 s each: a slow disk, CPU or link, dropped
large packets, blocked TCP and blocked UDP. The node stayed ready in all six, and no log had a warning. With UDP
blocked, the working node became `DOWN` as making "no progress". The Java tests use new classes, so only the script
ran on that commit.

## Which evidence

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A threshold on lag | It misses the network, and fires on every node under overload. |
| Coordinators' reports of dropped copies | A node that receives nothing gets no report. Any client with a read token could get a node evicted. |
| A count for each replica set in heartbeats | It grows with a node's sets, and must be matched across epochs. |
| **One count for each co-replica, in the heartbeat to it** | 8 bytes, no epoch, and it works without TCP. The node judges itself, so no verdict needs corroboration or refutation. |

Reported drops still mark a single window, in which a draining queue can hide a loss. The counts must confirm the total.

Under uniform overload the slowest home also misses copies: 168,000 in 90 s with disks of 4.4, 4.2 and 4.0 MB/s. So
heartbeats also carry the time for which a node limited its senders, and a deficit against saturated co-replicas
does not count.

## From windows to a verdict

A node that pauses 2 s in every 10 misses 17% of its copies, and must not be evicted. So a sum over 30 s does not
work, and the rule uses 3 s windows.

| Rule | Seconds to `SLOW_CPU`, with 3% of a core | With 2% |
|---|---|---|
| Ten windows in a row | 32, 32, **77** | 35 |
| A complete window cancels three, not all | 31, 41, 44 | **44** |
| The same, counting time instead of windows, which a starved event loop ends late | not run | 32, 33, 34 |

At 3% the node missed from 13 to 52% of its copies. With 5% it was not `SLOW` in 90 s under the first rule; its
missed copies were not recorded. A slow disk or link took 29 to 31 s under every rule.

## What failed

- A window without heartbeats counted as complete, so a restarted node behind a congested link was ready. Such a
  window is now no evidence. That in turn kept an evicted node `SLOW` for good, as it has no co-replicas.
- A window with `DISK_STALLED` counted against slowness. A very slow disk stalls now and then, so it kept leaving `SLOW`.
- Dropped large packets were recognized by a handshake that completes. With TLS the handshake has large packets
  itself, and real processes reported `PEER_TCP_BLOCKED`. An attempt that outlasts the connect timeout now counts too.
- Paths recover one at a time, which briefly gave a second, wrong diagnosis. The first one now stays until an answer.

## Blocked UDP

Exempting the node from eviction would have left it `DOWN` in every view while it votes. Instead, datagrams to and
from it also travel over TCP. That works with no UDP anywhere, and a killed node is then still `DOWN` within 5 s
(`ClusterStatusTest`). A restarted node learns addresses only by gossip, so with UDP blocked both ways it reports
`NO_GOSSIP` and does not vote.

## Readiness after a start

A rolling restart of three nodes at 60% of the disks' bandwidth, with 50 clients and gated on readiness alone, failed
none of 2.43 M writes (one run). Nodes were ready 11 to 14 s after their SIGTERM. The flow control changed in the same
period, so the gain of this rule alone was not measured.
