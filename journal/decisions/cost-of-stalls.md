# What a node's CPU goes to on the national fleet: stalls

Status: current.

**Problem.** A node with 25 M records and 415,000 writes/s made 290,000 writes per CPU-second, and the goal is 440,000. 0.44% of the writes missed a copy, and the limit is 0.1%. **Neither goal is shown to be met.**

## Where the time goes

A trace of 957e3298 on a fifth of that fleet has 160 commits a second. An event loop took 0.28 to 0.32 cores while its replica set was equal, and **0.45 to 0.65 for up to a minute after one home had missed copies**.
In a profile of such a minute, repair had 30% of the loop's Java samples. On loopback, repair of an equal set takes under 2%, so earlier profiles had missed it.

On loopback, the loop wakes 650 to 850 times a second, and the log writer about 700 times. The table takes 16% of a node, the log writer 13%, decrypting 10%, reads 9%, sending 9%, receiving 7% and cleaning 4%.

Local figures are from three TLS nodes and `bench` on 4 CPUs of a busy EPYC VM, with logs in memory. Equal runs differ by 15%, so shares of a profile say more than totals.

## Repair starts once the gap has ended

A home waited at least 15 s after a gap, so that live writes would close it. With one reading a minute they close a quarter. The wait doubled the changes since the watermark, which a pull lists.
That made the missed records sparse, so the pull could stay at the routine rate. Meanwhile the two other homes scanned the same differences, and found nothing.

`GapDelay` now waits 2 s, and longer only if live writes will replace the data within 30 s. The standard run does that, so its waits are unchanged.

    lumen bench --meters 20000000 --write-rate 332000 --value-size 8 --clients 4    # and one SIGSTOP of 1 s

| Least wait | CPU-seconds of repair on the three nodes, until about 60 s after the pause; three runs |
|---|---|
| 15 s | 6.4; 18.2, and not finished; 12.6, and not finished |
| 2 s | 4.5, with an accidental second gap; 2.3; **11.7** |

In the last run the paused home listed about the whole table at once, and another home scanned for 45 s more. That was not traced; an audit round, which has no watermark, would explain it.

In the simulator, with 60,000 keys at 1,000 writes/s and three phases of the round, a home had all records 7, 7 and 17 s after its disk began a stall of 2 s. Before, that took 21 s, over 59 s and 53 s.
`GapDelayTest` has the new waits.

**What remains.** A gap that leaves fewer than 16 records in a step is still repaired at the routine rate. Under recurring gaps, the other homes still scan for nothing.

## Writes that have waited take the fast path

A write that finds the open commit full is copied to the heap, and so are all behind it. The table's fast path takes only native memory, so those writes took the general one.
A home that had fallen behind therefore became slower, and its event loop lagged by up to 0.5 s. `ReplicaWriter` now copies such a frame into one direct buffer of at most 128 KiB.

| Load | Figure | Before | After |
|---|---|---|---|
| The standard run with 8-byte values, which saturates the 4 CPUs; one run each | Share of the nodes' CPU in `applyWaitingWrites` | 19% | 4% |
| | Write p50; p99, ms | 92; 1,966 | 20; 729 |
| 415,000 writes/s, with all disks frozen for half of each second | Thousands of writes per CPU-second | 364, 359, 363 | 403, 389, **348** |

The last row resolves no gain. A guess that a coordinator's own copy would gain too was wrong: `BodyBuffer` is direct already.

## Longer intervals lost

`lumen-experiments/patches/longer-intervals.patch` alternates five variants within a run, at 415,000 writes/s, without the pacer's CPU term. Each cell has two runs.

| Variant | Server CPU, without the compiler | Wake-ups of the loop a second | The median second's write p99, ms |
|---|---|--:|---|
| Shipped: commits every 6 ms, polls every 2.2, clients send every 1 | 1 | 460 | 11.5, 11.2 |
| Clients send every 2.2 ms | 0.94, 0.97 | 470 | 12.5, 12.6 |
| Commits every 9 ms | 0.95, 0.93 | 420 | 14.3, 13.9 |
| Polls every 4.5 ms | 0.91, 0.93 | 300 | 14.3, 13.6 |
| All three | 0.86, 0.83 | 310 | 17.4, 17.4 |

So a millisecond of p99 saves about 3% of the CPU. The fleet's median client has a p99 of 17 to 23 ms against a goal of 25, which leaves too little.

## Missed copies: no larger buffer

`HomeGroup.isLagging` drops a home's copies once it is 250 ms late and holds 150% of its credit, which is about 37 MB at this rate. The home queues at most 64 MiB of writes.
In 175 s of the trace, the homes had 16 gaps of 89,000 to 5.3 M records, mostly from stalls of their disks. **Using all 64 MiB would have absorbed two of them, with 1.4% of those records.**

The median gap needs about 140 MB, and the largest 1.3 GB. A longer allowance also [delays a slow home's other replica sets](flow-control.md#forwarding-clients). So the bound is unchanged, and only the repair is sooner.
Not built: a queue in the machine's spare memory, with a signal to the senders that the home has it.

`replica_writes_dropped_total` rises on the node to which a sender reports, not on the home that missed the copy. Its sum over the cluster was within 10% of the homes' missing writes.
