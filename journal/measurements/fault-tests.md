# Load, checking and faults on real processes

Status: current for the commits that it names.

All runs were on one 32-core AMD EPYC VM that other builds and tests were using: the load average
was 30 to 200, with up to 4 cores of steal time. Counts and byte figures do not depend on that.
**Latencies and times do, by a factor of 5**, so each has the load average beside it, and none is a
quiet-machine figure. The mean fsync took 2 to 6 ms. Requests held up to 256 records.

## The checker

**Problem.** Every answer must be checked at 3 M writes/s over 40 M meters, and a history of ten
million operations must be checked afterwards.

A key is a max-register, so no search for a linearization is needed: an answer must lie between what
ended before it began and what began before it ended. `bench` keeps four sequences for each meter in
one array, indexed by the position in the reporting cycle. Writes walk it in order while their keys
are scattered. A value is a function of key and sequence, so a right value also proves that the
version was sent. `check-history` is a second implementation of the rules, over the recorded file,
and `fault-test` runs both.

- **Requests are grouped by homes and coordinator.** A request completes with its slowest record. With
  mixed requests, one paused node would have counted against every key, and at 300 nodes p99 would
  have been the maximum over hundreds of routes. This was reasoned, not measured.
- **Cost.** `bench --meters 40000000 --write-rate 0 --threads 6 --warmup 10 --duration 15` on 3
  nodes: 973,000 writes/s and 144,000 reads/s for 22.9 client CPU-seconds, the Java client included
  (load average 30). That is 640,000 writes per client CPU-second; 3 M writes/s would take about 5
  cores (extrapolated). The nodes were inserting, not overwriting, and used 2.2 cores each; the third
  replica got only 94.3%, so this is no throughput figure.
- **Wrong: refilling a saturating window after a refusal.** A refusal is instant, so the first version
  generated 370,000 doomed records a second. It now waits 100 ms.
- **Wrong: crediting every success to the time at which it was due.** With retries, 16 s of successes
  were divided by 12 s, and showed 301,000 writes/s. Late successes now lengthen the interval.
- **A cold `bench` is slow.** At 81,000 writes/s and load averages over 90, its first 2 to 12 s had
  latencies of seconds, and in three runs 68,000 to 346,000 errors in the warm-up. Use `--warmup`.

## Fault test

    unshare -n sh -c 'ip link set lo up; bin/lumen fault-test --directory D --duration T --random-seed S'

| Run | Nodes | Faults | Operations | Writes, reads that succeeded | Violations |
|---|---|---|---|---|---|
| 3 minutes, seed 1 | 6 | 15 | 1,142,870 | 85.8%, 86.0% | 0 |
| **30 minutes**, seed 2 | 6 | 162: 16 or 17 of each kind | 10,847,229 | 83.0%, 83.1% | 0 |
| 8 minutes, seed 3, with the send window below | 9 | 55 | 2,924,027 | 85.4%, 85.5% | 0 |

The kills that interrupt ring changes come on top of these counts. No run failed, and none was
repeated. The 30-minute run predates the send window.

The limit of 80% was set before the first run, and the margin is thin. A fifth of the faults kill
every node, which cost 6 to 13 s each on this machine. The other errors came with two homes gone at
once (a kill during a replacement, or two kills), and with faults of the nodes that serve as RESP
gateways. The history does not say which transport a request took, so that split is not measured.

After a crash of all nodes, an erased node waits about 15 s for its replacement. Nobody remembers the
old disk's address, so it has to be declared `DOWN` first. That is slow but safe, and was left alone.

These runs cannot test fsync, because `kill -9` keeps the page cache. No real power cut was run here.

## Recovery and repair

The scripts are in `lumen-experiments/faults`. They use 9 nodes, 1.2 M meters and 81,000 writes/s:
400,000 records and 27,000 replica writes/s on each node. No run had a wrong answer, or an error
after its warm-up.

| Script | Figure | Measured | Target |
|---|---|---|---|
| `restart-time.sh` | Process start to voting, intact | 6.05, 6.50, 6.29 s (load 93); 4.77, 6.47, 5.82 s (load 81) | 5 s: **missed** |
| | The same, erased | 7.50, 7.81, 7.60 s; 7.50, 8.34, 6.57 s | 15 s |
| `rack-partition.sh` | Healing to equal replicas, with no reads | at most 24 s (load 110) | 60 s |
| | What repair sent | 60,813 records for 60,000 silent meters; 131 MB | |
| `repair-traffic.sh` | Repair over replication bytes, no fault | 0.75 MB of 2,435 MB: 0.031% | 0.5% |
| | Bytes for a difference of 397 in 398,406 records | 291 kB of 93 MB: 0.31% | 2% |

In the one restart that was broken down (6.5 s), the JVM and the log took 4.1 s and the catch-up
2.4 s. After the partition, the records were 14 MB of the 131 MB; the rest was digests and version
lists. The 0.1% case was repaired by the catch-up of a restart, which is the same procedure as
background repair, but unpaced.

## Stalls

`node-stalls.sh`: p99 in ms, writes / reads, for requests that were due during the fault. Every case
had 0 errors. The pauses and the slow fsync caused no `DOWN` verdict. The hung disk was `BUSY` after
0.4 s, `DOWN` after 30.7 s, and `ALIVE` 1 s after it returned.

| Fault | Homed keys, load 75 to 100 | Homed keys, load 30 to 80 | Keys that it coordinates, load 30 to 80 |
|---|---|---|---|
| None | 65 / 55 | 31 / 17 | 31 / 17 |
| fsync takes 500 ms, for 15 s | 38 / 29 | 16 / 9 | 16 / 9 |
| fsync hangs, for 45 s | 136 / 125 | not run | not run |
| Three kills | 69 / 61 | 16 / 10 | 17 / 11 |
| Three pauses of 2 s | 163 / 158 | **38** / 24 | **49 / 36** |
| The same, RESP through one healthy node | 101 / 103 | 42 / 42 | 41 / 42 |

The first column is mostly noise: in each of its runs, p99 over all keys was about the same. In the
quieter runs the pause misses the target of 25 ms. The median write took 9.5 ms, and a hedge leaves
after twice the mean latency plus up to a 3 ms tick, so a hedged write needs about 30 ms. The RESP
case is dominated by its one gateway, which carried all the load at a median of 28 ms.

## Overload

`overload.sh` pins three nodes to one core, measures their peak, and then offers twice that for 20 s
from 8 clients that retry 3 times. Half of the peak goes on before and after. Nobody went `DOWN`.

**The first attempt measured nothing.** The nodes were pinned from their start, and their JIT
compilers probably never finished: the peak was 29,000 writes/s. They are now pinned after a warm-up.

**The second found a congestion collapse.** A router sent everything until a link's oldest request
was 1.5 s old, and hedged every request older than 500 ms without a budget. Stack samples showed the
nodes doing ordinary work, while nearly nothing succeeded in time.

| Router | Peak | Goodput, both processes | Timeouts | Third replica | Normal again after |
|---|---|---|---|---|---|
| As it was | 244,000 | at most 57,000 (23%), with seconds of 0 | 2,100,000 | lost | not within 20 s |
| A 1 MiB window once a link is 250 ms behind; unbudgeted hedges after 2 s | 321,000 | at most 59,000 (18%) | 590,000 | lost | about 8 s |
| **An adaptive window at all times**; the same hedges | 324,000 | about 204,000 (63%) | 0 | 96.6% | about 5 s |

The window that applied only to a late link failed because it opened completely whenever the link had
drained, and a second's worth of waiting requests then left in one tick. `SendWindow` always applies:
8 MiB, halved for each round trip of replies slower than 250 ms, down to 512 KiB. Each row is one run,
and the change of the hedge was not measured by itself.

**The target of 80% is still missed, and refusals are not quick:** a request waits 1 s for a window.
The routers re-rank every waiting batch every 3 ms, and each `bench` process used up to 4 cores. A
queue for each link, and refusing at once while a window is at its minimum, are the next things to try.

**Refusing quickly.** A link whose replies have been slow for over 1 s now counts as overloaded, and a
batch waits only 30 ms for its window. One run each on separate, otherwise idle 8-core VMs, whose peaks
differ by a factor of 2; goodput is the mean of the per-second samples:

| Router | Peak | Goodput | Base load's p99, from 8 s into the overload | Normal again after |
|---|---|---|---|---|
| Waiting 1 s | 505,000 | about 50% | 5 to 7 s, with errors | over 6 s |
| Waiting 30 ms | 220,000 | about 65% | 0.3 to 0.6 s | about 2 s |
| The same, with the excess load's keys written before | 294,000 | 75% | 0.1 to 0.8 s | 1 s |

The third row changes the scenario, not the product: the excess load had been inserting new keys, which
costs more than the overwrites of the peak that it was compared with. **80% is still missed.** On the one
server core, C2 took 8% and the log cleaner 8%, and the generator of the excess load was itself saturated
(5.5 cores), so its own latencies say little. A queue for each link is still untried.

**On enough cores.** The 75% was measured while the load generators saturated an 8-core machine. With the
router unchanged, 16 and 26 cores gave 109% and 103% of the peak (343,000 and 416,000 writes/s): under
overload frames are fuller and commits larger than in the closed loop. For the first 3 s, while the second
process is cold and the nodes compile on their one core, goodput is 35% to 55%. The script now keeps the
generators off the nodes' core. A queue for each link was not built. Three nodes on one core are often
silent for 40 ms, so their queues count as stalled: the third replica received 98.2% at the peak, and
94% to 97% under overload. In these runs the hot key, which doubles the load on that one core, moved
the other keys' median from 9.6 to 13.0 ms and their p99 from 28 to 91 ms, with other work on the machine.

**One hot key** with 40,000 writes/s and 40,000 reads/s did not slow 81,000 writes/s to other keys:
their median and p99 were 11.8 and 42 ms beside it, and 12.0 and 67 ms without it.

## Restarts and stalls on an idle machine

The misses above for a restart (4.8 to 6.5 s) and a paused node (38 ms) came from the shared machine. On
an otherwise idle 8-core VM, with the same scripts, an intact node voted after 3.8, 4.2 and 3.0 s and an
erased one after 5.3, 5.2 and 5.3 s. For the affected node's keys, with 0 errors in each case:

| Node | Write p99 | Read p99 | As preferred coordinator |
|---|---|---|---|
| Healthy | 12.7 ms | 8.1 ms | 12.7, 8.2 |
| fsync takes 500 ms | 13.3 | 7.9 | 13.6, 8.1 |
| fsync hangs | 13.6 | 8.6 | 13.5, 8.6 |
| Paused for 2 s | 14.0 | 8.4 | 14.3, 8.6 |
| Killed | 14.6 | 8.8 | 15.2, 9.3 |
| Paused, through RESP on a healthy node | 40.1 | 41.2 | 40.1, 40.4 |

RESP is slower because replies leave in order, so every command waits for the slowest one before it.

## Release 0.1.0

| Commit | `fault-test --duration 30m --random-seed 2`, in a network namespace |
|---|---|
| `767cba2` | 212 faults, 10.8 M operations, 86.9% successful, 0 violations |
| `bf40e62` | Interrupted from outside after 19 minutes; no verdict |
| `a61c1ac` | 208 faults, 10.8 M operations, 86.9% successful, 0 violations |

## After release 0.1.0

| Commit | `fault-test --duration 30m` | With `--at-memory-limit`, which has no joins or removals |
|---|---|---|
| `ffb87aa` | 174 faults, 10.8 M operations, 0 violations | 175 faults, 10.9 M operations, 0 violations |
| `305fae3` | 173 faults, 10.9 M operations, 0 violations | 173 faults, 11.0 M operations, 0 violations |

## Commit 6e89686

Both 30-minute runs, with and without `--at-memory-limit`, had 0 violations, with 17,560 deletes, 7,578 resets and 89,210
`silent` operations between them. The replicas were equal 26 and 33 s after the load.

## Commit f45c653

Both 30-minute runs had 179 faults and 0 violations. The replicas were equal 16 and 30 s after the load.

## Before release 0.3.0

Each pair ran at the same time with the default seed, on 30 cores that other work kept at load averages of about 100 to 175. No run violated a rule other than `AVAILABILITY`.

| Commit | Options | Operations | Successful writes, reads | Verdict |
|---|---|---|---|---|
| `15fd2269` | `--duration 30m` | 11.0 M | 83.6%, 80.5% | Passed |
| `15fd2269` | `--duration 30m --at-memory-limit` | 11.0 M | 78.9%, 75.0% | **Failed** `AVAILABILITY`, which needs 80% |
| `0beeb8a` (0.2.0) | `--duration 10m --at-memory-limit` | | 83.0%, 81.0% | Passed |
| `5db9c09d` | The same | | 78.2%, 73.6% | **Failed** `AVAILABILITY` |

Most of the difference followed kills of all nodes, [which now take longer beside a lost disk](../bugs/restart/restart-waits-for-replaced-disk.md).
