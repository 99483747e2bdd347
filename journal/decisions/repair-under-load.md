# Repair beside a busy event loop

Status: current, except for the pacing and the threads of [a catch-up](parallel-catch-up.md).

**Problem.** On separate machines, 6d7011b8 had three faults that no run on one machine had shown.

| Observation | Cause |
|---|---|
| 35 M records, 830,000 writes/s: a catch-up took 117 s, and the two other homes failed 2.6 M writes. Change scans took 18% of all CPU before the fault. | Each pull had a minimum rate of its own, in bytes. A scanned record counted as 32 bytes, but took about half as long as a write. A catch-up's minimum alone was 40% of a loop, by calculation. |
| 60 nodes, 30,000 records in each partition: the median node sent 5.7 MB/s of repair, with all nodes up. | Slow homes dropped copies. By reading, writes in flight also suffice: digests were compared again only for whole partitions, and these take 500 writes/s. |
| After a rack's restart there, a source sent 7 MB/s, and the receiver's loop was half idle. | A busy source alone exceeds a step's 40 ms, which shrinks the window to the minimum rate. |

## Decisions

| Change | Why |
|---|---|
| One `StepQueue` for all pulls of a node, as puller and as source. It times each step, and leaves the loop 20% idle, but gives repair at least 10%, or 20% while a co-replica catches up. | Time needs no cost model, and covers code that is not compiled yet. Repair's load no longer lengthens the intervals of commits and packets either. |
| The step's wait in both queues and for the source's commit is exempt from the 40 ms, up to 200 ms. The window may reach 16 MiB. | The queues protect the loops. The remaining latency is that of the link and the receiver's disk. |
| Digests go down to sub-tables, and any of the source's samples may match any local one. Attempts continue while the digests change. | A sub-table takes a thirtieth of that partition's writes, and a home that lags passes through the same digests later. In `RoutineRepairTest`, scans fell from 268,000 to 12,000 records. On loopback, whole partitions match already. |
| A large catch-up takes each half from another source first. | A source's share of its loop is the limit. |
| Fetched records are stored from a direct buffer. | Those that had waited in the queue were on the heap, and missed the table's fast path: 42% of the receiver's loop in one profile, and 21% in a later one with other keys. |

Rejected by argument:

| Option | Why |
|---|---|
| Pace by the clients' latency | A node does not see it. On the forwarded path, its usual value also changes when a rack is down, which would slow every catch-up. |
| Fetch the commits of the downtime without a list, and let digests confirm | A cold node drops copies for seconds, after which every digest differs. |
| List key hashes from the index, without reading records | A key that has changed here may have changed to a lower version than the source's. |

## The cost of a scan

Nanoseconds for each of 12 M records of 238 bytes, in one thread of a busy shared VM; two alternating runs of a throwaway benchmark.

| Pass | 6d7011b8: puller; source | `ChangePage` |
|---|---|---|
| Versions, all equal | 216, 223; 299, 313 | 131, 154; 137, 158 |
| Whole records, all equal | 494, 497; 613, 596 | 213, 246; 219, 250 |
| Copy to an empty node | 408, 419 at the source | 164, 180 |

Two attempts gained little. Prefetching only the headers gave 185 and 186, because the checks of the pages' buffers cost more than the cache misses.
Copying each version to a heap array gave 220 and 208. What remains is about a third each for the index, the cache misses and the hash.

## The keyed round

358eb0c hashed every record every 5 minutes. With watermarks, a round skipped the keys that keep changing. A user could see that: if a home misses every copy
of two such keys, whose versions cancel in the digests, it never got them, and kept a value that had been deleted earlier.
Now every second round compares their versions with one source, in rotation. That reads each changed record twice in 4 minutes, where 358eb0c read every record four times in 5.

    measure_recovery --stored 12000000 --live-keys 12000000 --value-size 40 --rate 200000 --hash-tags 400 --idle-seconds 420 idle

| One profile each, on oversubscribed CPUs | Seconds | CPU-seconds of a node |
|---|---|---|
| Hashing the values | 150 | 9.1 |
| Only the versions (shipped) | 140 | 4.7 |

**That is about an eighth of the node's other CPU time**, at one write a minute for each key. The first estimate, 2%, assumed a write every 15 s and a faster scan.
Both profiles had other bursts of repair, of up to 11 CPU-seconds, which were not traced. The first design below would cost about a third, by the index's share of a scan.
The second run was stopped 170 s into its `verify`, which had no result yet. That command's steps share the queue, and so slow down on a busy node.

| Design without that scan | Gap |
|---|---|
| A keyed sum of the changed slots' key hashes | A key that changes on both homes, to different versions |
| Ask for the successors of the local records that have stopped changing | A key that this home has never had |
| A secret in the stored digests | Keys with equal hashes still cancel, and every digest changes at the upgrade |

## Runs on processes

84f140ec against 358eb0c, alternately, on an otherwise idle 32-core EPYC VM, with the cases side by side on CPUs of their own. TLS, logs in tmpfs, no error.
Latency is each second's p99: the median before the fault, the median during it, and the worst. The nodes used 0.4 to 0.6 of their CPU before a restart; their capacity was not measured.

    measure_recovery --stored 4000000 --live-keys 4000000 --value-size 200 --rate 600000 --node-cpus 1 --writer-cpus 3 restart

| Case | Build | Seconds | p99 before | During | Worst |
|---|---|---|---|---|---|
| That restart | Old | 16.9, 18.5, 13.9 | 16, 10, 9 | 13, 14, 12 | 171, 166, 94 |
| | New | 16.2, 15.8, 16.6 | 10, 13, 28 | 13, 13, 14 | **185, 268, 232** |
| `--forwarded`, 300,000/s | Old | no result in 95 s, 21.2, 21.1 | 16, 14 | 27, 18 | 103, 32 |
| | New | 15.0, 15.0, 13.6 | 22, 17, 20 | 16, 18, 19 | 27, 25, 46 |
| Direct, 300,000/s, 2 CPUs; on a shared VM with 4% steal, at 2d05cd36 | Old | 18.4, 18.3 | 9, 6 | 12, 11 | 371, 397 |
| | New | 10.0, 11.9 | 9, 9 | 13, 13 | 110, 119 |
| `--stored 10000000 catch-up`: 12 to 13 MB sent for 9.2 missed | New; the old had no result in 95 s | 1.7, 1.6, 1.1 | 13, 14, 14 | 15, 15, 16 | 26, 32, 24 |
| `rebuild` | New | 12.9, 13.0, 12.2 | 16, 16, 16 | 18, 21, 19 | 58, 60, 55 |
| `join` | New | 9.9, 7.9, 7.6 | 15, 15, 15 | 18, 17, 19 | 110, 70, 80 |

With 12 M records of 78 bytes at 700,000 writes/s and 2 CPUs, single catch-ups took 13.0 and 12.4 s at 6d7011b8, 12.9 s with the queue, 13.7 s with both sources,
and 10.9 s once the loop no longer slept 20 µs between steps. The receiver is the limit there, so these runs show no gain from the second source or the larger window.
The faults of the separate machines were not reproduced on one.

## What stands in the way

- **The median second meets the goals, and the worst does not.** In two profiles of a direct restart, the spike came when the client reconnected to the cold node, while the sources' loops stayed as they were.
  The client's compiler took a whole CPU, and Netty's adaptive allocator a fifth of its thread. 358eb0c has the spike too, so the 52 ms of [an earlier run](watermarks.md#measurements) was no baseline.
  A pooled allocator in the client was not tried. The spikes of a rebuild and a join were not traced.
- **A catch-up runs on the receiver's one event loop**, beside its live writes and its compiler. Listing and storing each took a fifth of that loop. Neither uses the workers.

## Tests

The simulator now charges 100 ns for each scanned record. `RecoveryLatencyTest` bounds the live p99 during a rebuild, a join and a restart, `RoutineRepairTest` the scans of a healthy cluster,
and `EqualHashTest` covers the changing keys. The random seeds have too few records for a divided catch-up or for sub-tables; 40 seeds passed once with every catch-up divided.
The worst case of that test is a restart with every disk at 75%: 67 against 25 ms, which was not traced.
