# Load, slow nodes and availability in the simulator

Status: current.

Events took no time, so no seed could be overloaded. A request was also allowed to fail whenever any fault was
active, so no seed could notice a needless failure. Both kinds of bug had reached real clusters.

## The resource model

| Choice | Reason |
|---|---|
| A transfer reserves 2 ms of a disk or link at a time | With one reservation, a commit of several seconds would outlast the lifting of its limit. |
| CPU time follows bytes and packets | Measured time is not deterministic. The costs make a replica write 0.7 µs. Work that a node skips costs as much as work that it does, which is pessimistic. |
| A limited thread alternates between its input and all other tasks | With one FIFO, every step from a commit to its acknowledgement would wait for all sockets, unlike in Netty. |
| `enqueue` waits for `flush` | Before, the pacer had no effect on replies, and there were no packets to charge. |

## The load tests on the flow control of 8fcc7be

All 16 cases of the first `OverloadTest` and `SlowHomeTest` failed, at `693b217`.

| Case | Result | Required |
|---|---|---|
| Disks at 75% of 27,000 writes/s | Goodput 0 from 14 s after the limit; all writes `TIMEOUT`; reads fail | 18,225 |
| Disks at 25% | 2,233 in the first 3 s | 6,075 |
| 2 and 10 times a capacity of 10,000, by disk and CPU, 8 and 200 clients | 0 to 8,117 in the first failing window | 8,337 to 9,000 |
| Reads of the writing clients at twice the capacity | 27,550 (disk) and 21,900 (CPU) fail | 0 |
| A pause of all nodes for 2 s, 200 clients | 2,800 failures | 0 |
| One slow home, and then a dead one | Goodput 0 (disk), 0 (CPU), 2,025 (link) | 4,320 |

Both cases of `RecordIndependenceTest` fail at `8fcc7be`. The second needed three attempts: the full home must not yet
report that it is full, and the network needs a delay, or the reply at the deadline still arrives in time.

## What the new flow control missed

The misses of this section and the equal shares under "Still open" are since fixed, and a limit on commits has replaced that on the pool; see
[flow-control.md](flow-control.md#many-senders-on-a-slow-node-after-5b291d2).

`scripts/simulate load --clients 200 --keys 50000 --seconds 18 0:cpu=10000 0:writes=20000`, and so on, at `ab2348b`. The
first window is from the tests, at commits near it. The aim is 90% from the first second, shares of 0.8 to 1.2, and under 0.1% `TIMEOUT`.

| 200 clients, 2 and 10 times the capacity | First 3 s | All 18 s | Shares | `TIMEOUT` |
|---|---|---|---|---|
| Disk, 10,000 writes/s | 72% | 100%, 97% | 0.62 to 1.07 | 0, 0.02% |
| CPU, 10,000 writes/s | 24%, 32% | 77%, 75% | 0.69 to 1.41 | 0.2%, 1.6% |
| CPU, 40,000 writes/s | 81%, 79% | 93% at twice; one window of 84% at 10 times | not checked | 0 at twice |

Disks of 40,000 writes/s, and every case with 8 clients, pass. By reading: 200 initial credits of 8 KiB are 0.7 s of the
smaller capacity, a commit takes all of that at once, and each client has a call that is only partly sent. A CPU-bound
node also needs a whole turn of its event loop for each step.

### Attempts on these cases

Each alone on `e2214b2`, with the scenario of `OverloadTest.clientsShareTheCapacityFairly`, 200 clients and seeds 1 to 3.
A cell has the goodput of the first 3 s and of all 18 s, in percent of the capacity that idle clients leave. The first two
attempts were constants, set to what a perfect estimate would give, so the mechanisms were never built.

| Change | Disk 10,000, twice | CPU 10,000, twice | CPU 10,000, 10 times | CPU 40,000, 10 times |
|---|---|---|---|---|
| None | 71–74, 101–102 | 26–50, 81–87 | 35–48, 75–77 | 81–85, 90 |
| An initial credit of 256 KiB divided by the connections | 77–80, 101–102 | 21–34, 77–82 | 8–22, 68–72 | 75–83, 89–90 |
| Writes wait while the open commit has 100 ms of the capacity | 82–86, 98 | 20–21, 62–66 | 25–28, 47–50 | 80–85, 90 |
| **Kept:** metrics reports at least 4 latencies apart, up to 1 s | unchanged | 33–50, 89–90 | 35–47, 83–87 | 84–87, 100–101 |
| The same, up to 2 s | unchanged | 47–50, 88–92 | 35–47, 84–85 | 84–88, 100–101 |

With seed 1, an initial credit of 4 KiB gave the disk 80% and the CPU cases nothing, and an initial forwarding credit of
8 KiB changed nothing. So the guess above holds only for disks, and both remedies cost a CPU-bound node more than they gain.

A count of the frames showed another cause. At 10 times a CPU of 10,000, the nodes received 8,322 `REPORT_METRICS` and
5,663 `REPLICATE` in 15 s: a client that is refused writes has counts to report every 100 ms, each in a packet of its own.
A node that answers within 25 ms still gets a report every 100 ms.

Still missed: 90% in the first 3 s, in all four cases. With a CPU of 10,000, shares are 0.76 to 1.50 (before: 0.76 to 1.48),
and up to 0.19% of the writes time out (before: 0.45%). Not tried: rarer ring refreshes, which were 2,001 of those frames.

## Long commits inflated the credit

On real processes, one node with a disk of 0.3 MB/s got commits of 5 to 6 s, and was not `SLOW` after 50 s. The scenario of
`SlowCommitTest` reproduces the commits, though there the node becomes `SLOW` before they reach 5 s.

The first guess was a wrong queue time, but that stayed at 250 to 320 ms. The pool's sum decays in 500 ms, and a commit's
answers leave together, so the sum was the commit's size however long it took. Half of that, plus 256 KiB, times 1.5 for
third copies, made the next commit larger. Now a commit that outlasts the time constant limits the pool by its own rate.

| | Before | After |
|---|---|---|
| Commits from 10 to 60 s after the limit | Up to 7.2 s | Up to 0.52 s |
| Goodput in the 20 s after another home dies, of 1,280 writes/s | 39 | 1,078 |
| 8 clients, 6,000 writes/s for 30 s; every fsync takes 2 or 300 ms | | The same goodput and p99 |
| The same, 1 to 900 ms (the load begins with the fault; before it) | 5,557; 5,771 | 5,413; 5,743 |
| 700 ms | 4,687; 5,456 | 4,683; 5,274 |
| 1.5 s | 1,223; 938 | 1,032; 492 |

The last rows are the cost: until the queue time has grown, a commit's latency looks like a lack of bandwidth.

## What the invariants found in the new router

| Finding | Fix | Effect of that fix |
|---|---|---|
| Forwarded writes were hedged because all homes were saturated | No hedge for 2 s while the queue is standing | Two links of 4,000 writes/s: goodput 2,785 to 3,901. Three CPUs of 4,000: 1,385 to 953, a loss. At 15,000: 2 to 4% more. |
| A forwarded frame was answered only as a whole | Partial replies, as for relays | An overwrite beside a new key with no quorum is `SAVED`, not `TIMEOUT`. |
| A frame with no quorum that has room held its credit until the deadline | A partial reply after 1 s, unless the node is congested | One seed in 600 had failed. No directed test. |
| Third copies of one replica set held the credit of a home that another set needed | A set that is not waiting leaves such a home out | Goodput 359 to over 2,400 of 3,000 (`SharedHomeTest`) |
| A slow set held all forwarding credit of a shared home | A queue with nothing in flight may send one credit | One seed in 600 had failed. The directed test passes without the fix too. |
| A relay set whose live homes were slow refused the keys of its column | The next row becomes the relay | 5,414 failures to 0 (`SlowRelayTest`); about one seed in 1,000 |

Still open: a slow home divides its capacity equally between senders, even if one sends only third copies. And seed 1155,
at the commit before `dc65ee0` with that commit's change, got 13% from a CPU-limited home that eight nodes were sending to.
That was not traced. It passes on later commits, whose executions differ.

## Calibrating `AVAILABILITY`

Health is read from the simulated machines and links, not from the fault schedule, so a new kind of fault needs no
bookkeeping. The false reports were clients with no ring yet, a gateway with a slow link, and retransmissions that
outlast a lossy network. With a recovery time of 2 s, three more of 400 seeds failed on the old router; it is 3 s.

## What the seeds find with a fix removed

| Fault | How | Failing seeds |
|---|---|---|
| D1, K1 | The old router, at `472d833` | 8 of 400, `GOODPUT` |
| I1, I4 | The same run | 8 of 400, `AVAILABILITY`, not all traced. In seed 285, a new key with room on two homes is refused at once. |
| I1 | A refusal marks a home as full | 1 of 300; 4 of 120 load phases run alone |
| I4 | `NO_PARTIAL_REPLIES` | 1 of 150 |
| A1 | A listing carries a newer epoch than the ring that chose its homes | 2 of 400, `SCAN` |
| B1, B3 | `NO_RECOVERY_RESERVE`, `NO_PROGRESS_TIMEOUT` | First by seed 2, each |
| B2 | A full home's probe reply does not confirm it | 20 of 100 |

A1 was at first found by 0 of 400 seeds, with either of two patches. The router no longer sends into a handshake, so
the fault that had been aimed at it missed. A new one pauses the leaving home through the change and then scans through it.

## Cost

400 seeds took 352 CPU-seconds before, and 408 with slow nodes, scrubbing, relays and both invariants, compilation
included. With the deletes and recoveries that were added meanwhile, 1,500 seeds take 1,524. The load phase is last,
because its megabytes would slow down every recovery that the durability check runs.
