# Overlapping writes without a second commit

Status: current.

## Problem

In 0.3.0, a write waited for the outcome of the earlier write of its key. In `bench`, 2% of the writes are duplicates or late, so nearly every call of 170 records took two commits.
The profile also gave 950 of the client's 3,490 ns per write to `KeyTable`, `WriteChain`, `KeyAffinity` and the splitting of calls among 6 or 7 I/O threads.

## The order

`WriteChain` states the three invariants. Duplicates and lower writes leave at once, and only their answers wait. A rising write waits for a *cover* of the earlier lower ones.

| Question | Decision | Why |
|---|---|---|
| How is a cover requested? | A flag on each key of an ordinary read | It passes coordinators and relays unchanged, and shares their frames. A frame type would need its own queue, credit and latency estimate. The cost: a cover waits for a commit if a plain key of its frame does. |
| A cover finds two values of one version | It becomes an ordinary resolving read | The votes of that read are durable. |
| Another value of an unanswered version | It is held alone, until one write of that version or a higher one has a quorum | The plan admitted writes strictly in order. By reasoning, each such pair would then take one commit, also for all later writes of the key. |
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

MEASUREMENTS
