# Times and costs of failure detection

Status: current. Measured before release 0.3.0, except for [the last section](#after-040).

All on one 32-core AMD EPYC VM that was shared and oversubscribed (load average 80 to 200). Times
run until the last node shows the state. The 30 real processes served 30,000 writes/s. A return is
timed from the node's listening again, without the start of its JVM.

| Fault | 30 real processes | 1,000 simulated nodes |
|---|---|---|
| Killed process, until `DOWN` | 0.7 to 0.9 s (5 kills) | 0.6 s |
| Silent machine, until `DOWN` | 6.3 to 6.6 s (3 machines) | 6.3 s; 6.7 s at 10% loss |
| Frozen process, until `DOWN` | 30.1 s | 30.0 s |
| Hung disk or event loop, until `DOWN` | about 30 s (a disk, on 9 nodes) | 30.4 s |
| Whole rack silent, until `DOWN` | not run | 8.1 s |
| Return, until `ALIVE` | 0.2 to 0.4 s | 0.2 s |
| 200 pauses of 2 s and 20 of 5 s | 0 verdicts, 0 ring changes | 0 verdicts |
| Broken and one-way links; 10% loss | 0 verdicts, 0 ring changes | 0 verdicts |

There were no wrong answers. The oversubscribed machine had client errors even with no fault; on an idle
8-core one at 18,000 writes/s, the same scenarios had none. [The fault tests](fault-tests.md) have the latency
for a stalled node's keys.

```sh
unshare --net lumen-experiments/scripts/dead_or_busy.py --directory /var/tmp/detection  # as root
mvn test -pl lumen-tests -am -Dsurefire.failIfNoSpecifiedTests=false -Dlumen.nodeCount=1000 \
    -Dtest=BusyNodeTest,DeadNodeTest,GossipTest      # over one CPU-hour
```

| Membership's cost per node, on real threads and UDP sockets in one JVM | 30 nodes | 1,000 nodes |
|---|---|---|
| CPU | 0.33 to 0.48% of a core | 0.56% |
| From the start until all have met, with 3 seeds | 0.6 s | 9.2 s |

```sh
lumen-experiments/scripts/run detection.GossipCostExperiment 11000 default 30 1000 30
```

A node sends 7.3 kB/s of datagram payload on average among 30 simulated nodes, and 7.8 kB/s among 1,000, where
a paused node does not change it. One `status` a second among 1,000 makes that 8.1, and 127 on the node that serves it
(`lumen-experiments/scripts/run detection.StatusCostExperiment 30 1000`).

## Time to report a problem

Three real processes with default settings and TLS served 27,000 writes/s (6.5 MB/s), on the same machine. Times
run until a peer's `/v1/status` shows the problem. No request failed during the faults of one node.

| Fault | Reported as | After | Clear after its end |
|---|---|---|---|
| One disk at 4 MB/s (3 runs) | `SLOW_DISK` | 30 to 31 s | 11 to 12 s |
| One node with 2% of a core (3 runs) | `SLOW_CPU` | 32 to 34 s | 11 to 12 s |
| One link at 4 MB/s (3 runs) | `SLOW_NETWORK` | 30 to 31 s | 11 to 12 s |
| Packets over 1,500 bytes dropped | `LARGE_PACKETS_DROPPED` | 15 s | 4 s |
| TCP blocked | `PEER_TCP_BLOCKED` | 15 s | 4 s |
| UDP blocked | `UDP_BLOCKED` | 5 s | 3 s |
| A 2 s pause every 10 s; all disks, CPUs or links overloaded | Nothing, in 90 s each | | |

[Other limits and loads](../decisions/slow-state.md#the-sweep) took 28 to 35 s, and up to 43 s with writes in bursts.

```sh
unshare --net lumen-experiments/faults/problem-times.sh /var/tmp/problems  # as root
```

## False verdicts against detection time

![False threshold crossings against detection time](../../docs/internals/failure-detection.svg)

The curves replay the same recorded heartbeats of 30 loaded processes through three phi formulas, at
every threshold. All senders were alive, so every crossing is false. The formula hardly matters: only
a timeout longer than the pause avoids a false verdict. Discounting the observer's own pauses halves
the crossings. Lumen's first dot is `SUSPECT`, which costs nothing when it is wrong; its second is
`DOWN` for a silent machine. The kernel probe is what leaves the curve: it detects a crash at the
first dot, and tolerates a pause of up to 30 s.

Cassandra's dot is its default threshold on these 250 ms heartbeats; with its own 1 s interval, that
threshold means about 18 s. [The journal](../decisions/failure-detection-phi.md) has the commands.

## The rules behind `SLOW`

- **Missed copies.** Every write goes to every home, so two homes receive equally many records for the
  partitions that they share. Each heartbeat carries the sender's count, and the receiver compares it with its
  own every 3 s. An interval without a deficit cancels three with one.
  Three in a row end the state. Up to 15 s between two bursts of writes count as the earlier burst did.
- **Pauses.** A pause of the process and the second after it are left out of the comparison, so recurring pauses are not `SLOW`.
  A pause is a heartbeat that is 125 ms late after 2 s without such lag, or 500 ms late after 0.5 s. Shorter or denser stalls count as a lack of CPU time.
  At least half of the time between recurring pauses counts.
- **Broken links.** A connected sender reports the copies that it drops. A responsive node that gets no such reports lacks only
  the copies of a sender that cannot reach it, and is not `SLOW`. Repair brings it those records. If a peer's requests still arrive
  while a probe to it is overdue, the link is congested instead of broken, and no report is needed.
- **Congested senders.** A node marks its reports for 10 s after a round of probes in which every peer answered over 20 ms late, or not at all.
  A home does not report `SLOW_NETWORK` if most of its dropped copies have that mark. Java clients set no mark.
- **Overload.** A heartbeat also tells for how long its node was saturated, which means that writes waited over 100 ms
  for its credit. Beside saturated co-replicas, a node is `SLOW` only if it misses over half of its copies. So the
  slowest node of a uniformly overloaded cluster is not.
- **Whose fault.** A node probes each co-replica over TCP every 2 s. When a path fails, it also probes
  the other nodes that it observes, and blames itself only if none works.

## After 0.4.0

The manual's table has these runs, on 4 CPUs of a VM with load averages of 35 to 65 on 32 cores. The simulation of 1,000 nodes was not repeated.

**30 nodes,** at c56140e6. A tester's script, `measure-verdict-times.py`, takes the times from the nodes' logs. Unlike `dead_or_busy.py` it uses TLS, and polls no status.
It had no error and no wrong answer in 6.0 M writes. The write p99 of the whole run was 7.2 s, on those few CPUs and with its 25 s of packet loss.

| Fault | Seconds until the last node logged `DOWN` |
|---|---|
| Killed | 0.48, 0.73, 0.51, 0.62, 0.50 |
| Silent | 6.50, 6.32, 6.36 |
| Frozen | 29.89 |

**3 nodes,** with `problem-times.sh` at c52dde1d, beside other tests on the same CPUs:

| `FAULTS` | Seconds until `SLOW`, with the right cause |
|---|---|
| `disk=6`, `disk=4` | 31, 30 |
| `cpu=3`, `cpu=2`, `cpu=0.5` | 37, 35, 35 |
| `network=4`, `network=0.3` | 30, 59 |
| `network=0.3`, with a build that logs its windows | 33, 30, 31 |
| `all_disks`, `all_cpus`, `all_links`, `pauses` | No problem in 60 s |

The 59 s is two evaluations; why the first gave no verdict is not known. `disk=0.3` was `DISK_STALLED` after 13 s, which ends the script's wait.
