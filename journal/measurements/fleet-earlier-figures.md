# Earlier figures of large clusters

Status: superseded by [fleet](fleet.md).

The manual had these at commit 5b291d2. Each is one run; [scale](release-0.2.0-scale.md) describes the machines.

## 300 one-core machines

40 M meters, 2.7 M writes/s and 400,000 reads/s, with TLS, default settings, no JVM options and no
ramp-up, at commit 6bc3477. Nodes start as in [operations](../../docs/operations/cluster.md#deploy-on-three-racks). Each of 20
four-core load machines runs this command with the row's option, and `lumen bench-merge` adds up their
histograms:

    lumen bench --seed HOST:7400 --credentials DIR --meters 40000000 --share-count 20 --share-index I \
        --write-rate 135000 --start-at TIME --warmup W --duration D --histogram FILE

Every row has new client processes, with one Java client each (`--clients 1`) unless it gives a count. `W` is at
least 40 s at the full rate, and `D` is 55 or 60 s. No run had a wrong answer. Latencies are in milliseconds,
and errors count from the first second. **Bold figures miss their goal.**

| Clients | Write p50 | Write p99 | Read p99 | Goal for p99 | Errors |
|---|---|---|---|---|---|
| Java, sharded (`--share-by-partition`) | 6.8 | 13.6 | 17.5 | See below | 0 |
| The keys of a node paused for 2 s, the worse of two | 6.6 | 14.8 | 20.2 | 25 | 0 |
| The keys of a killed node, in the next 14 s | 6.3 | 13.0 | 15.6 | 25 | 0 |
| Java, batches of all keys, beside `silent` calls | 39 | **88** | **76** | 60 | **145**, in the third second |
| The same from 200 clients on 40 machines, on new nodes, without `silent` | 96 | **156** | 140 | 150 | **60,778**, in the first 8 s |
| 990 clients on 99 machines, on new nodes, for 30 s (commit d3b3134) | 182 | 317 | 289 | | **92,369**, in the first 11 s |
| 1,000 clients on 40 machines, for 30 s; one machine gave no result | 272 | 6,500 | 6,100 | | **9.7 M**, 3.4 M of them after the warm-up |
| Cluster-aware RESP (`--protocol resp --hot-percent 3`) | 34 | 141 | 125 | 150 | **148,762**, in the first 8 s |
| RESP batches at arbitrary nodes (`--protocol resp_batch`) | 164 | **270** | **260** | 250 | 0 |
| HTTP batches at arbitrary nodes (`--protocol http`) | 177 | **307** | **289** | 250 | 0 |

- A call completes with its slowest record, so a batch of mixed keys waits for the slowest replica set.
  Sharding gives each client an arc of the ring, as the [Kafka partitioner](../../docs/clients/kafka.md) does.
- The sharded prototype, which measures the latency limit, had a write p99 of 7.5 ms on the median load machine (6.4 to
  19.6). Lumen had 12.2 ms (8.6 to 17.8), which is **1.6 times** as much; the goal is 1.25 times.
- Except with 990 and 1,000 clients, at least 98% of a row's errors are from one load machine.

| Scenario | Result |
|---|---|
| 3 times the load for 150 s with one node down, sharded | **13,157 errors** in the first 6 s, and none later. After 30 s, write p50 is 18 ms and p99 111 ms. |
| The same with batches of all keys | **324 errors** in the first 3 s, and none later; 75 and 289 ms |
| Each 15 s interval's writes within 3 s (`--burst 3`), all keys, for 30 s | **2,354 errors** in the first burst, and none later; write p50 1.1 s and p99 3.4 s |
| One rack of 100 nodes killed and restarted, all keys, at 60% of the load | 0 errors, and every meter read back. The median load machine's p99 rises from 50 to 190 ms for about 35 s. |
| `silent` finds 396,700 of the 40 M meters under load | 1.4 to 1.5 s (3.3 s for a client's first call) and 53 MB, which is 0.2% of a full scan as extrapolated from 256 partitions. Write p99 rises from 81 to 93 ms meanwhile. |

## 15 two-core machines

The same load, commit and command, sharded, on new nodes, with `W` = 120 s and `D` = 60 s: 0 errors, write p50 12 ms,
write p99 **222 ms** and read p99 **287 ms** (goal: 25 ms). The median load machine's write p99 is 31 ms. The slowest
server machines have no idle CPU time.

## Figures of release 0.1.0

These runs used sharded load
generators with a linger of 4 ms, and TLS unless their section says otherwise.

### Faults on 300 machines

At commit 756c231, with no wrong answer:

| Scenario | Result |
|---|---|
| A machine destroyed and replaced | The new node voted 14 s after it began to listen. |
| One rack cut off for 2 minutes, 5% of the meters silent | 0.003% of the run's requests failed, nearly all in the 5 s in which the partition was installed. Replicas were equal within 65 s of healing, after 1.5 M records and 3.9 GB of repair traffic (14% of the stored bytes). |
| Power cut of all 300 | All 40 M meters read back at least their acknowledged version. Requests failed for 30 to 42 s from the cut. |

### 1,000 processes on one machine

`scripts/many-nodes D 1000 600` at commit `e9c1e83`, on a 32-core VM with 125 GiB and without TLS: 800,000
meters, 54,000 writes/s and 8,000 reads/s for 10 minutes, with 60 pauses of 2 s and three kills.

| What | Result |
|---|---|
| Start | All voting after 119 s |
| Answers | 0 wrong, and 0 errors after the warm-up; 130,403 requests failed in its first 12 s |
| False `DOWN` verdicts | 0 |
| Memory per node | 48 MB with shared pages divided among the nodes (PSS; at most 53 MB). RSS is 78 MB on average, and at most 83 MB. |
| Load | 0.019 core per node; write p50 224 ms and p99 496 ms; a commit took 50 ms; 99.98% of the third copies arrived |

### 1,000 nodes

1,008 nodes of the small profile, 42 on each of 24 eight-core machines in three equal racks, at commit
e9c1e83. Four load machines sent 272,000 writes/s and 40,000 reads/s to 4 M meters (with a linger of 20 ms).
The small profile trades latency for CPU: write p50 was 190 to 250 ms and p99 300 to 430 ms, the pauses
and the partition included. Steal time was 1 to 15%. No run had a wrong answer.

| Scenario | Result |
|---|---|
| Start | All voting 40 s after `cluster start` |
| 72 pauses of 2 s | 0 errors, 0 `DOWN` verdicts |
| One rack cut off for 2 minutes, while 5% of the meters go silent; half of those are never read | 0 errors. Repair ended within 71 s of healing, under load, after 211,000 records and 546 MB (19% of the stored bytes). The load stopped at 88 s, and `lumen verify` found all replicas equal at 95 s. |
| A machine with 42 nodes destroyed and replaced | 0 errors; write p99 390 to 600 ms. All 42 voted 65 s after `cluster start`, in five ring changes, and the replicas were equal. |
| Power cut of all 24 machines | All 4 M meters read back at least their acknowledged version. No errors after 50 s. |

A load generator needs 3 to 4 s to connect to this ring. In 2 of 12 starts, 12,000 to 14,000 requests
of those first seconds failed; the table does not count them.

![Cost per node from 9 to 1,000 nodes](scale.svg)

Each size has 270 writes/s per node, and was sampled on one machine with `scripts/measure-node-cost`.
The plot's 1,000-node ring (commit 756c231) has racks of 360, 320 and 320 nodes, whose tokens cannot be
aligned, so its nodes have twice the co-replicas.

### One billion replica records

333 M meters with 8-byte values on 9 four-core machines, 111 M records on each node.

| What | Result |
|---|---|
| Loading, at 1.35 M writes/s | 0 errors, and no node was `BUSY` |
| Memory | 74 bytes for each 43-byte record |
| Restart after `kill -9` | 36 to 65 s to replay a 5.2 GB log |
| Repair of 11,492 records (0.01% of one node) | 268 s and 28 MB, which is 0.6% of that node's data |

#### Event loop pauses while a table grows

**The goal of at most 10 ms is not met in elapsed time on these machines.** Index growth and page
handling stayed under it on all six nodes, whole batches on four, and every traced store call and
collection on three. A pass over all connections exceeded it on all six, with or without growth.

Two rings of three nodes on four-core machines each grew to 111 M records per node in 274 s, at 450,000
writes/s, and then took overwrites at the same rate for 118 s (the store of commit a973efe, 0 errors).
JDK Flight Recorder's method tracing gave these elapsed times in milliseconds, which include steal time
and preemption. It recorded calls of 3 ms or more.

| Longest, on the node with steal time of | 1.9% | 2.0% | 2.6% | 3.5% | 3.8% | 13% |
|---|---|---|---|---|---|---|
| Growth of one partition's index | 9.0 | 4.5 | 3.1 | 4.6 | 6.1 | 8.8 |
| Acquiring a page | 3.2 | under 3 | under 3 | 4.4 | 4.3 | 8.0 |
| Promotion to huge pages, or compaction | 5.2 | 3.8 | 7.8 | 4.3 | 4.0 | 3.2 |
| Garbage collection | 11.3 | 6.2 | 8.3 | 8.2 | 8.8 | 8.2 |
| One batch in the store | 9.4 | 8.2 | 8.6 | 8.9 | 11.4 | 14.7 |
| Starting a commit | 17.8 | 3.9 | 8.1 | 4.6 | 7.0 | 12.4 |
| One pass over all ready connections, during growth | 52 | 39 | 38 | 36 | 39 | 113 |
| The same, during overwrites | 30 | 17 | 17 | 14 | 23 | 14 |

The event loop does not wait for a table's huge page. If none is ready, it takes 4 KiB pages, and replaces
them later. At the end, 97.6% of each node's anonymous memory was in huge pages.

### A steady hour

`scripts/soak D 60`: 9 nodes without TLS on one 8-core machine, at 81,000 writes/s and 12,000 reads/s.
After the 30 s warm-up there were 0 errors, and write p99 over the hour was 14.0 ms.

| Minute | Memory per node | Disk, all nodes | File descriptors, all nodes | Median of each second's write p99 |
|---|---|---|---|---|
| 5 | 354.6 MiB | 2,809 MiB | 607 | 13.8 ms |
| 30 | 355.4 MiB | 2,809 MiB | 607 | 13.1 ms |
| 60 | 355.5 MiB | 2,809 MiB | 607 | 13.2 ms |
