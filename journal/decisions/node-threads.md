# Each thread of a saturated node processes the frames that it has read

Status: current. It replaces the [fork-join](node-fork-join.md). The goal of 2.5 times the saturated rate is missed; see the [measurements](../measurements/saturated-nodes-with-four-cpus.md).

## Problem

The fork-join reached 1.2 to 1.5 times the rate of one thread, at 35 to 80% more CPU for each write. Inserts, lookups, cleaning and replies stayed on the event loop.

Profiles of one replica, in multiples of the cipher's time, which is the same work in both:

| | One thread | Fork-join |
|---|--:|--:|
| Selecting a shard's records from indexes that another core wrote | 0 | 5.2 |
| Copies in Java, with the gathering of a shard's records | 2.9 | 5.0 |
| BoringSSL's copies; the fork-join's go to memory that other cores have read | 0.9 | 2.4 |
| All | 22 | 36 |

So two thirds of the extra cost came from handing records to another core.

## Design

While the loop is saturated, each poll is followed by a *phase* of about 2 ms in which it runs no protocol code (`ParallelInputHandler`).

1. The loop and its workers take sockets from a queue (`ReaderPool`). A thread reads, decrypts, validates and hashes up to 256 KiB: its *group*.
2. It takes a ticket, and only then returns the sockets, so one connection can keep several threads busy and stay in order.
3. It passes 8 or 16 shards of the table in ascending order, each after the previous ticket (`ShardTicket`), and runs the ordinary `RecordApplier` and lookup on them.
   No record is copied for that, and inserts need no other path. The results and the log equal those of one thread (`ParallelAccessTest`).
4. It copies its records to a reserved range of the open commit, and encodes its replies and exceptions.
5. After the phase, the loop votes for all frames, and then delivers those that no thread took.

The loop begins a phase by cleaning the log, with the first ticket, and by encrypting the previous turn's replies, while the workers read.

A frame is left to the loop if it has a tombstone, a future time or a stale epoch, is above 512 KiB, or if the node has a seal or may lack the capacity.
Later frames of its connection then follow it there. Only replies, probes, metrics and forwarded requests may be overtaken.

`SaturationDetector` is a leaky bucket over elapsed time: workers start above 83% busy time, or 6 ms behind. The previous one used CPU time. In a fleet that lost 5 to 60% of its CPUs to steal,
saturated loops showed only 0.45 to 0.8 CPUs, and it never fired.

## Each change's own gain

A shared Xeon VM, `measure_cores --one-replica`, 4 CPUs. Runs of one build vary by about 10%, and each figure is one run unless it says otherwise.

| Change | Result |
|---|---|
| 358eb0c; the fork-join | 1.64 M writes/s at 678 ns; 2.88 M at 878 ns |
| Phases, with cleaning after them | 2.53 M at 968 ns: cleaning took 27% of the time, with all workers asleep |
| Cleaning during the first reads, groups that shrink towards the deadline, and the [faster table](replica-write-cost.md) | 3.81 M at 764 ns; not separated |
| Groups of 128 KiB; 512 KiB | 3.59 M; 3% fewer bytes/s than 256 KiB |
| Phases of 4 ms | 3.04 M: they exceeded the admitted bytes, and the rest went to the loop. A phase now ends there. |
| A thread that others wait for yields for 1 ms before it sleeps (`BusyWait`) | +5 to 6% in three samples, for 10 to 13% more CPU per write; alternating every 200 ms |
| The first 8 s of filling a table of 20 M keys | 1.77 M at 1,493 ns, against 0.89 M at 2,198 ns for the fork-join |
| Workers from 75% busy time or 4 ms | 10 to 30% more CPU at 1 to 1.6 M writes/s on nodes with 2 CPUs, with no more throughput; raised to 83% and 6 ms |
| No workers while the loop waits for a CPU for over 30% of its time | Three nodes and `bench` on 4 CPUs: 1.08 M, against 0.97 M without the rule and 1.13 M without workers |

## What stands in the way

- **Cleaning holds all shards.** With uniformly random keys it takes about 0.3 of the loop, and threads waited for 0.8 s in each second. The first reads hide an estimated third of it, and a lock for each sub-table would hide twice as much.
- **A phase ends with a barrier,** and tickets are a queue, so one preempted thread stalls all. With much steal time, three nodes fell below one thread's rate on a quiet host.
- **Forwarded requests, RESP, HTTP and repair** run on the loop only. Workers just decrypt their peer frames, and the loop's sends overlap with a phase.
- **TLS input** is 12 to 14% of a node: 4 to 4.5% cipher, 4 to 6% BoringSSL's two copies, and the rest calls for each 16 KiB record. Netty's engine exposes neither its BIO nor a read
  of several records, and removing the copies needs a record layer of our own. It is unchanged.

## Wrong guesses

- The loop's serial part was taken for the limit of `bench`. After it was removed, the rate rose by only 8%: the sockets were empty after 0.7 ms, and the limit was the window.
- Keeping two stages, with each thread applying what it had read one turn earlier, was rejected by arithmetic: three times the input passes through the L2 cache in between.
- Locks that are taken in any order would avoid the wait of a small group behind a large one, but lose the single order that the tests compare with. They were not built.

## Open question

In the standard run, whose loop is 55% busy, bursts start phases: 6% of a node's CPU on a calm host. With 6% steal time, the workers took 150 to 230 ns for each write, and the total rose from
about 570 to 660-760 ns. That was not separated from the steal itself. A threshold above 6 ms might save CPU there, and cost latency; it was not tried.
