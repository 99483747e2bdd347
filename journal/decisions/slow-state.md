# Finding a node that is neither dead nor busy

Status: current. The causes and the excuse of overload are now [measured](measured-verdicts.md).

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

## Six ways to stay undetected

The [independent check](../measurements/independent-check.md) (finding B) had a node that missed 80% of its copies and never became
`SLOW`. A build that logged each window showed why: in 16 of the fault's 17 windows its co-replicas counted as
saturated. Any wait for credit was reported, and one report every 2 s counted as saturation for all of that time. The
check's load is uneven, so the coordinators' writes waited 5 to 11 times a second, at a mean age of 5 to 14 ms and at
most 96. The simulator's and `bench`'s even loads had not shown it. The other guess, that a burst after a long commit
cancels the deficit, was wrong: no window had over 43% of its copies.

A sweep over senders, resources and capacities then found five more causes.

| Cause | Seen as | Change | Case in `SlowStateLoadTest` |
|---|---|---|---|
| A brief wait counted as saturation. | Finding B | Only a write that is 100 ms old is reported. | `briefWaits…` |
| Saturation excused any deficit, as during an import. | By reading | It excuses at most half of the copies. | `saturatedCoReplicas…` |
| A slow coordinator waited for credit because of its own link, and so excused itself. | RESP with a link of 2 or 0.3 MB/s: nothing in 75 s | Saturation is counted for each co-replica without that one's reports, unless the local commits are slow. | `NODES` with `CPU` or `LINK` at 0.3 and 0.5 |
| Windows without writes cancelled those with a burst. | By reading | A window with under a quarter of the last deficit's rate continues it, for up to 15 s. | `intervalsWithoutWrites…` |
| The detector ran on the starved event loop. | `SLOW_CPU` after 57 s with 0.5% of a core, and after 64 s with 3% and RESP | It runs on the heartbeat thread, and the time between two deficits counts in full. | `CPU` at 0.01 and 0.05 |
| `PEER_TCP_BLOCKED` erased the evidence, and `DISK_STALLED` suspended it. | A link of 0.3 MB/s was `SLOW` for 14 of 75 s | Both suspend it, and only while no copy arrives. A stall after a slow commit does not. | `DISK` at 0.01 |

Each of the three named tests fails when its change alone is removed. The other cases failed on earlier forms of the
change. The removed check of `DISK_STALLED` was not run on real processes by itself.

### Attempts that failed

- Counting every stalled window gave a hung disk a second diagnosis, and so did the first window after blocked TCP.
  `ProblemReportIT` found both.
- Suspending the evidence once a commit was 20 s old left a disk with commits of over 30 s neither `DOWN` nor `SLOW` for
  a few seconds, which restarts the eviction delay.
- On real processes, the reports of a burst's dropped copies arrive with the next few writes. That quiet window became the
  reference rate, and the one after it cancelled the burst. Two of four burst cases at 24f6b09 were not `SLOW` in 75 s.
- Weighting saturation by the waiting senders' share of the traffic was rejected on paper. One import beside many small
  senders saturates a node with a small share.

### The sweep

Three real processes with TLS and default settings, on a 32-core VM with load averages of 15 to 240. Each fault ran once,
for 75 s. Bursts were run with the changes up to 29c6ae3, and the rest at 24f6b09. Cells have the limit in MB/s or percent of a core, the
seconds until a peer showed `SLOW`, and in parentheses the percentage of its copies that the node received.

    HOLD_SECONDS=75 WRITE_RATE=27000 BENCH_OPTIONS="--protocol resp" FAULTS="disk=0.3 cpu=3 network=2" \
      unshare --net lumen-experiments/faults/problem-times.sh /dev/shm/problems

| Load | Disk | CPU | Link, each direction |
|---|---|---|---|
| 27,000 writes/s, Java | 6: 30 s (89); 4: 29 (56); 1.5: 31 (18); 0.3: 30; 0.1: 29 (0) | 2: 31 (33); 0.5: 35 (2) | 4: 29 (58); 0.3: 31 (3) |
| 27,000, RESP | 5: 30 (74); 0.3: 29 (1) | 3: 34 (19) | 4: 29 (45); 2: 29 (19); 0.3: 30 (4) |
| 3,000, from 30 Java clients | 0.5: 29 (66); 0.03: 31 (3) | 0.5: 35 (2) | 0.5: 28; 0.05: 31 (4) |
| 9,000, in bursts of 2 s every 15 | 1: 30 (13); 0.3: 38 (8) | 0.5: 39 (11) | 1: 43 (13) |

Every node then stayed `SLOW`, with the right cause. The link of 0.05 MB/s had also been `PEER_TCP_BLOCKED` from 15 to 28 s.

| Must evict nothing | Result |
|---|---|
| Disks of 4.4, 4.2 and 4.0 MB/s; or a 2 s pause every 10 s. 10 minutes each | No node was ever `SLOW`. |
| RESP with all disks, links or CPUs overloaded; bursts with pauses. 75 s each | The same. The third node received 75 to 94%. |
| Six nodes, with both disks of one rack at 4 MB/s for 10 minutes | Both were `SLOW`. No ring change, and no error in 34 M writes. |

### Limits

- A link that delivers no heartbeat gives no window. A simulated link of 7 kB/s was not `SLOW` in 45 s, so the test's slowest
  link has 3% of the load, where its disks and CPUs have 1%.
- Beside saturated co-replicas, a node with over half of their speed is not `SLOW`. By reading, a client with a slow link of
  its own makes the homes count as saturated.
- By reading, a node whose pauses hit every burst becomes `SLOW`.
- A disk at 0.3 MB/s still has commits of over 5 s, although clients' writes are limited to about 125 ms in each. Not traced.
