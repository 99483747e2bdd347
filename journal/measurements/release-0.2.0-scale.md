# Scale, in release 0.2.0

Status: current for that release. [Benchmarks](../../docs/internals/benchmarks.md) has the main figures.

Each figure is one run on rented virtual machines, with TLS, default settings and no ramp-up. Every answer was checked, and none
was wrong. The network is a user-space tunnel with a 2 ms round trip, which takes a fifth to a third of a one-core machine.
**The machines share hosts, and load machines had up to 50% steal time**, which decides much of each p99.
[Performance](release-0.2.0-performance.md) has the figures for one machine, and [the journal](fleet.md#release-020) has the commit
and the conditions of each run.

## 300 one-core machines

40 M meters, 2.7 M writes/s and 400,000 reads/s. Nodes start as in [operations](../../docs/operations/cluster.md#deploy-on-three-racks). Each of `N`
four-core load machines runs this command with the row's option, and `lumen bench-merge` adds up their histograms:

    lumen bench --seed HOST:7400 --credentials DIR --meters 40000000 --share-count N --share-index I --clients 1 \
        --write-rate $((2700000 / N)) --start-at TIME --warmup 120 --duration 60 --histogram FILE

Every row has new client processes, and errors count from their first second. Latencies are in milliseconds.
**Bold figures miss their goal.**

| Clients | `N` | Write p50 | Write p99 | That of the median load machine | Read p99 | Goal for p99 | Errors |
|---|---|---|---|---|---|---|---|
| Java, sharded (`--share-by-partition`), on new nodes | 20 | 9.0 | **87** | 24 | 94 | 50 | 0 |
| Java, batches of all keys, with one machine lost and one replaced | 20 | 58 | **279** | 156 | **242** | 60 | 0 |
| 200 Java clients with all keys (`--clients 5`) | 40 | 97 | **395** | 365 | **249** | 150 | 0 |
| Cluster-aware RESP (`--protocol resp --hot-percent 3`) | 40 | 64 | **375** | 287 | **264** | 150 | 0 |
| RESP batches at arbitrary nodes (`--protocol resp_batch`) | 20 | 148 | **483** | 461 | **440** | 250 | 0 |
| HTTP batches at arbitrary nodes (`--protocol http`) | 20 | 207 | **660** | 660 | **573** | 250 | **5,250**, about when a machine was lost |

- A call completes with its slowest record, so a batch of mixed keys waits for the slowest replica set.
  Sharding gives each client an arc of the ring, as the [Kafka partitioner](../../docs/clients/kafka.md) does.
- The sharded goal is 1.25 times the prototype that measures the latency limit. On the same machines, that had a write p99 of
  40 ms, and 14 ms on the median load machine.
- **1,000 new clients at once are too many for these machines.** With 25 on each load machine, 3.1 M requests failed in the first 33 s.

| Scenario | Result |
|---|---|
| The keys of a node that is paused for 2 s, sharded (goal: 25 ms) | 0 errors; write p99 17 ms in one pause, and **100 ms** in another |
| The keys of a killed node, in the next 14 s | 0 errors; write p99 11 ms |
| 3 times the load for 150 s with one node down, `N` = 40 | 0 errors. Write p99 is 78 ms sharded, and 578 ms with all keys. |
| Each 15 s interval's writes within 3 s (`--burst 3`), all keys, on new nodes | 0 errors; write p99 up to 8.9 s, because the client blocks its caller |
| One rack of 100 nodes killed and restarted, all keys, at 60% of the load | 0 errors. Write p99 rises from about 230 ms to **between 500 and 1,800 ms for 35 s**. |
| One rack cut off for 35 s, all keys | 0 errors from 20 clients; **64,650** from 200 clients that had started 9 s before a cut of 20 s |
| Power cut of all machines | Requests begin to succeed 9 s after the processes start, and all do after 30 s. All 40 M meters read back. |

## Smaller clusters

| Machines | Result |
|---|---|
| 15 with two cores, at the whole load, sharded, on new nodes | 0 errors; write p50 13 ms and p99 **221 ms** (goal: 25 ms), or 46 ms on the median load machine |
| 30 with one core, at a tenth of the load, [three times](power-cut-runs.md) | Bursts of 3 s have 0 errors. After a power cut, all requests succeed within 7.2 s of the processes starting. |

[Peers](release-0.2.0-peers.md) compares Lumen with other stores on 30 machines.

## 1,000 nodes

These use the small profile, which trades latency for CPU and memory, and does not warm up.

| Nodes | Result |
|---|---|
| 1,008 on 12 eight-core machines; 135,000 writes/s to 4 M meters from 3 sharded clients; 72 pauses of 2 s | **4,643 errors in the first 6 s**, and none later. Write p99 is 132 to 234 ms. No `DOWN` verdict, and equal replicas afterwards. |
| `scripts/many-nodes D 1000 100` on 30 cores, without TLS; 54,000 writes/s; 10 pauses and 3 kills | All vote after 166 s. **147,773 errors in the first 52 s**, and none later. No false `DOWN` verdict. A node has 51 MiB of its own, and 80 MiB resident. |

## Steady load

`scripts/soak D 60` runs 9 nodes without TLS on one 8-core machine, at 81,000 writes/s and 12,000 reads/s. Only the first 30 minutes
of this release's run were recorded.

| Minute | Memory per node | Disk, all nodes | File descriptors, all nodes | Median of each second's write p99 |
|---|---|---|---|---|
| 5 | 344 MiB | 3,025 MiB | 613 | 2.9 ms |
| 30 | 347 MiB | 3,081 MiB | 613 | 2.1 ms |
