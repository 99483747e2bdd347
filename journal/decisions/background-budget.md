# A budget for background work

Status: current.

Repair had a constant budget of 16 MB/s and 25 ms between steps, and catch-up had none. So repair took
all of a 4 MB/s disk, moved 14,400 to 47,000 records/s on an idle cluster, and a restarted node voted
with seconds of backlog in its commit buffer.

## Options

Only the last was built; the others were rejected by argument.

| Signal | Verdict |
|---|---|
| The disk's busy time | Group commit keeps a disk nearly 100% busy at any load. |
| A fit of latency and bandwidth to commit sizes | A cgroup throttle is fast until its bucket is empty, and the fit ignores CPU, link and source. |
| Wait as long as the commit took, with steps of a fixed size | One step of 1 MiB already holds a 4 MB/s disk for 260 ms. |
| Delay above the lowest one seen, as in LEDBAT | An idle digest request needs no commit, so the baseline is 0.3 ms and any load looks like congestion. |
| **A step's whole latency against a fixed target** | One signal covers disk, CPU and link of both nodes. It needs no calibration. |

The price: a machine whose steps take over 40 ms for any reason gets only the minimum rate while it has
live traffic. At a load average of 110 on 32 cores, one restarted node was not ready after 75 s. That is
why the catch-up's minimum is a quarter of the live writes, and not a sixteenth.

Copies later got a [maximum rate](../measurements/flow-control-runs.md#latency-while-a-slow-home-is-evicted) too, until [steps became small and overlapped](watermarks.md).

The event loop has [a limit of its own](repair-under-load.md), because the minimum rates of several pulls add up.

The minimum rate and the 10% limit conflict when a node holds much data for its disk, and convergence wins.

Two changes were needed for a home with permanent gaps. Gaps postponed repair half of the time, and now
do so for at most 60 s of a round. And one refused step restarted the pull, which could starve its last keys.

## Real processes

Three nodes with TLS on AMD EPYC VMs. The idle row is from a quiet machine, with an earlier form of the
script; the others ran at load averages of 30 to 125 on 32 cores. "Before" is commit 8fcc7be, so it also
lacks the new flow control. The versions ran alternately.

    lumen-experiments/overload/run.sh /dev/shm/DIRECTORY 7400 SCENARIO VALUE

| Scenario | Before | After |
|---|---|---|
| `idle-repair 400000`, of 800,000 stored records: records/s | 46,600, 45,600, 46,600 | 216,000, 282,000, 254,000 |
| `repair-cost 200000 --never-block`: thousands of writes acknowledged in 90 s | 93, 100, 104 | 1,368, 1,376, 1,320 |
| The same with nothing to repair | | 1,424, 1,427, 1,391 |
| `rolling-restart 11` with 50 clients: failures | 0, 0, 0 | 0 in eight runs; 4,646, 32,193 and 3,801 in three |

So repair costs 3.6 to 5.1% of the goodput with the fleet's 400,000 records. With 800,000 records on the
same disk it cost 7.0 to 8.4% over the run, and up to 12% in its last 25 s. This script did not reproduce
the timeouts of the old rolling restart; the simulator does.

No rolling restart with the final code had a quiet machine, and in most the last node was ready only after
the load had ended. The three with failures, none of them a timeout, ran at load averages of 135 to 175. In the
first, they came while the third node was down. The other two ran at the same time as a third cluster. In the same
second, 30 s after the last restart, all three had a latency jump of 2 to 3 s, which suggests a stall of the
machine. Two repetitions had none at that second.

## The simulator

`BackgroundWorkTest`, with live writes at 60% of the limited resource and another home dead, when the
budget was introduced. Five of its seven cases fail on the commit before it. The two that pass are the
limited link and the idle node, whose differences are dense enough for the old steps.

| Limit | Before: seconds to repair; write p99, ms | After |
|---|---|---|
| Disk | 6; 2,458, and 1,950 failures | 76; 77 |
| CPU | 19; 1,073 | 45; 131 |
| Link | 34; 48 | 67; 33 |
| Rolling restart, disk | p99 4,653, and 1,500 failures | p99 28 |

A home that loses 40% of its copies for good has all silent keys after 342 s.

## Repair's CPU

With 20 M keys and a pause every 10 s, repair took 10 to 17% of the nodes' CPU. At 61 writes/s for each
partition, many partitions differ by a write in flight, and descending into one scans its 1,220 records.

- A differing partition's stored digest is now compared up to 16 times first, against the local digests
  at the request and at the reply. One match ends it.
- A source that was paused differs everywhere. A pull from it ends at the first fetch that restores
  nothing, for at most 5 minutes.
- The delay after a gap follows the measured overwrite rate. With a period of 20 s, 15 s was too short.
- A fetch scanned the same index four times for each interval, and now does so once.

They were measured only together: [storage-large-log.md](../measurements/storage-large-log.md#cpu). `repair-traffic.sh`
now shows 11 kB of repair for 3.6 GB of replication, and 0.3% of the data for a 0.1% difference.
