# Overlapping writes without a second commit

Status: current; [what a chain may infer](../bugs/history/two-values-both-saved.md) has narrowed since.

## Problem

In 0.3.0, a write waited for the outcome of the earlier write of its key. In `bench`, 2% of the writes are duplicates or late, so nearly every call of 170 records took two commits.
The profile also gave 950 of the client's 3,490 ns per write to `KeyTable`, `WriteChain`, `KeyAffinity` and the splitting of calls among 6 or 7 I/O threads.

## The order

`WriteChain` states the three invariants. Duplicates and lower writes leave at once, and only their answers wait. A rising write waits for a *cover* of the earlier lower ones.

| Question | Decision | Why |
|---|---|---|
| How is a cover requested? | A flag on each key of an ordinary read | It passes coordinators and relays unchanged, and shares their frames. A frame type would need its own queue, credit and latency estimate. The cost: a cover waits for a commit if a plain key of its frame does. |
| A cover finds two values of one version | It becomes an ordinary resolving read | The votes of that read are durable. |
| Another value of an unanswered version | It is held until the earlier write of that version ends, and [holds higher versions until its verdict](../bugs/cutoffs/rejected-value-arrives-late.md) | The plan admitted writes strictly in order. By reasoning, each such pair would then take one commit, also for all later writes of the key. |
| Does a write wait for an earlier *equal* one? | Its answer does | Otherwise a duplicate could be `SAVED` after its original was `SUPERSEDED`. |
| Does a failure wait for earlier writes? | No | It depends on none, and shedding must free memory at once. |
| Is a `SAVED` write still a cover? | Yes | Under congestion, reads are rationed as before, and a short chain has no other. |
| Does a refusal still end later writes? | No | Duplicates no longer wait. Refused writes with different values of one version take a round trip each. |

`WriteChainModelTest` runs the real chain against three modelled homes in 100,000 executions, with reordering, loss, resends, refusals, timeouts, repair, restarts and a second writer.
It fails without each of nine rules. It does not model resolving reads or ring changes; `WriteOrderTest` and the random seeds run the whole router.

A cover's reply is paced like any other. So at a busy node it can leave with the next commit's acknowledgements. Expediting it was not tried.

## The table

`KeyTable` has one `long` for each write, and deletes nothing: it is rebuilt from the unanswered requests when half of it may be used. An expired slot with the same hash is reused,
or a hot key would make probing quadratic.

## The threads

Each I/O thread owns a range of key hashes, and a client with one thread looks at no key. A second thread starts at 85% load instead of 70%, and is given up at 80% instead of 45%.

| Option that lost, by reasoning | Why |
|---|---|
| Ranges of partitions | A sharded client, or one with a hash tag, would have all its keys on one thread. The first thread's load and credit would not stand for the others'. |
| Hold the new writes of a moving range until its old ones finish | One stalled replica set, or one huge batch, would block the keys of all sets. `KeyRanges` instead counts writes by hash slot, only during a move, and moves each slot when it is idle. |
| Charge `maxPendingBytes` for each overlap | Only the router now knows the overlaps, which is too late. Each record counts as at least 128 bytes. |

`SimulatedWorkersTest` runs the workers in the simulator while their number changes. The random seeds still call routers directly.

## Measurements

1 M writes/s on 3 M meters with TLS and rotating pauses, for 15 s after 40 or 45 s. Three nodes and three clients shared 8 CPUs of a Zen 4 VM, with the log in memory.
Other jobs used the other 24 CPUs and the same cache, so **one build's figures vary by up to a factor of two**; the commit time shows how busy the machine was. The rows are in the order of the runs.

    lumen-experiments/scripts/with_ram_disk lumen-experiments/scripts/compare_builds 2 \
        standard:1000000:--meters=3000000:--warmup=45:--duration=15 BASELINE BUILD

| Build | Commit, ms | Client cores | Write p50, ms | Write and read p99 in the pauses, ms | Thousands of writes per server CPU-second |
|---|--:|--:|--:|---|--:|
| 358eb0c | 2.8 | 3.67 | 24.6 | 169; 140 | 471 |
| Order, table and threads | 1.4 | 2.63 | 10.5 | 22; 22 | 456 |
| The commit before the new order | 3.3 | 3.76 | 26.1 | 138; 173 | 410 |
| Order and table only | 3.6 | 3.93 | 28.2 | 65; 42 | 351 |
| Order, table and threads | 2.6 | 2.76 | 16.6 | 58; 32 | 401 |
| 358eb0c | 3.2 | 4.02 | 33.0 | 43; 34 | 431 |
| 358eb0c | 2.3 | 4.02 | 25.2 | 37; 30 | 460 |
| Final | 1.1 | 2.42 | 8.8 | 18; 11 | 509 |
| 358eb0c | 1.2 | 3.25 | 14.9 | 22; 13 | 507 |
| Final | 2.1 | 2.81 | 14.1 | 28; 15 | 430 |

Adjacent runs give 0.72, 0.69, 0.60 and 0.86 times the client CPU, and 0.43, 0.50, 0.35 and 0.94 times the p50. The goals were 0.6 and 0.55. Runs with similar commit times give 0.70 to 0.74, and 0.56 to 0.59.
The builds also have other changes of the nodes. The final one adds one copy for adjacent records, and no partition hash in a ring with one replica set; their own gain is not resolved.

- **Order and table alone showed no gain** in their one run, in which the processes used 6.8 of the 8 CPUs. The threads without the new order were not run.
- **The guess that fewer threads and packets would lower the servers' CPU was not confirmed.** The ratio is 0.85 to 1.11.

A profile before the last two changes, in ns per write, with one I/O thread for each client:

| Load generator and its calls | TLS output; kernel send | Waiting and receiving | Routing and batches | Ordering | Copies into frames | Reads | JIT; the rest | Total |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 880 | 300; 350 | 170 | 180 | 240 | 160 | 130 | 80; 220 | 2,710 |

The first three columns, 1,700 ns, do not depend on the router, and the goal allows about 2,100. Next would be routing whole runs of records, and encrypting from the request's buffer.
In an earlier profile, ordering took about 370. The steps between were a queue instead of a hash set for changed chains, a direct `KeyVersion.compareTo`, vectorized value comparisons and a prefetch loop in the table; they were not measured apart.
