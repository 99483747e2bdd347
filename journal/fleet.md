# The fleet: 300 machines, 1,000 nodes, one billion records

`docs/scale.md` has the method and the final figures. The 300-machine, 30-machine and 1,000-node runs
used the code of commit 756c231. This is what happened on the way.

## Nine one-core machines first

At the fleet's load per node, write p50 was 28 ms and p99 76 ms, with the machines 77% busy, against 8
and 21 ms over loopback. The node itself took under half of that; the rest was the tunnel, the loop
device and steal time, all of which cost per message and per fsync rather than per record.

Ten power cuts of all nine machines, 19 s apart, under 20,000 writes/s with 90% of the meters going
silent one by one, the last with one node never returning: 1.8 M acknowledged writes, 0 wrong answers,
and all 296,369 high-water marks read back. The cluster served again about 10 s after each cut. The
log uses direct I/O, which this kind of power cut keeps even without fsync, so it mainly tests the
metadata files and the protocol; the simulator's crashes cover dropped and torn log writes.

## Fewer streams per node

With each home coordinating a third of every replica set, a node sends to all 8 co-replicas every
2 ms. `PreferredCoordinators` keeps each node's total and moves shares around cycles until the graph of
sets and nodes is a forest: 687 routes instead of 1,200 at 300 nodes, 16 instead of 30 at 9. Its own
gain in CPU or latency was not measured by itself.

## Five settings at once

Five clusters of 60 one-core machines, each with 4 load machines at 135,000 writes/s; 15 s after a
warm-up of 50 s; CPU from one node of each.

| Poll, commit | Compiler | Load generators | Node CPU | TCP segments/s | Per-second write p99 |
|---|---|---|---|---|---|
| 2 ms, 5 ms | C2 | by partition, linger 2 ms | 26% | 14,400 | about 85 ms |
| 4 ms, 8 ms | C2 | by partition, 4 ms | 26% | 10,100 | about 70 ms |
| 2 ms, 5 ms | C1 only | by partition, 4 ms | 29% | 10,400 | about 62 ms |
| 4 ms, 8 ms | C1 only | by partition, 4 ms | 20% | 10,300 | about 61 ms |
| 4 ms, 8 ms | C1 only | every node, 8 ms | 29% | 10,400 | about 80 ms |

On one core the C2 compiler competes with the event loop for the first minutes, which is most of the
difference between the first rows; after 10 minutes the defaults gave 50 to 66 ms. No setting reached
50 ms, and the slower pace would cost the 25 ms goal on real hardware, so the defaults stayed. **The
goal of p99 at most 50 ms is missed**, by about 10%. Acknowledgements still travel on the connection
of their request, in packets of their own; one connection per pair of nodes is the next thing to try.

## What the faults showed

- **Errors while the partition was installed.** All load machines saw 1 s latencies for about 4 s, and
  8 of 20 got 43,000 errors in all. Where we looked they were `OVERLOADED`, which a router answers when
  every home is 1.5 s behind. The likely cause is that installing the rules stalls one-core machines;
  that was not confirmed. One load machine also had 19,000 errors in 4 s with no injected fault, on
  about 5% of its keys: unexplained, and consistent with a stall of one host that ran two homes.
- **Proposing costs a second.** The proposer's 300 TLS handshakes made it `BUSY` for 1 s.
- **`UNAVAILABLE` during ring changes at 1,000 nodes** (82 of the 167 errors). On busy machines a home
  needed over 0.9 s to fetch the new ring, and its coordinator gave up. It now tells the router to
  retry. The fix was not rerun at that size.
- **Convergence at 1,000 nodes was not shown.** `verify` had compared 2,478 of 2,583 replica sets when
  we cut the power for the next scenario.
- **Thirty machines fell behind while they filled up**: for 70 s p99 was seconds, and 28 M third copies
  were dropped. The same load was easy once tables and logs had their size. New log segments are written
  with zeros first, which doubles disk traffic during growth, and first-touch page faults are slow here.

## Repair of large partitions

With 20,000 records in each partition, a 0.01% difference was repaired at:

| Version | Records/s |
|---|---|
| As it was: at least 25 ms between steps | 30 |
| No minimum delay after a step that scanned its limit | 35 |
| Also, leaves are fetched 64 at a time instead of after each comparison | 57 at first, 43 on average |

The first change alone did little, because every comparison was followed by a one-leaf fetch that still
waited 25 ms. What remains is the scan: three passes over a partition that is not in the cache, on two
nodes in turn. Stored digests below the partition would remove it, at a cache miss for every write.

Young collections of 34 to 75 ms were logged on these machines while they loaded, at a commit before the
work on pauses in `speed.md`. **A bound of 10 ms on event loop pauses during growth is not shown here.**

## Many nodes on one machine

A quarter of the size first, 250 small nodes on 8 cores (`scripts/many-nodes D 250 120`): all voting
after 141 s, 72 MiB each, 0 errors, 0 false verdicts, but the machine was saturated (0.028 core per node)
and p99 was 2.9 s. The small profile now polls every 50 ms instead of 20 ms: on the same machine,
all voted after 122 s and p99 was 1.1 s, again with 0 errors and 0 false verdicts.

## The steady hour

It ran on the code of the commit "Poll at a fixed interval under steady load". All twelve samples were
flat; a node used 0.20 core. The cold start had 27,606 errors in its warm-up, while ten JVMs compiled on
8 cores. The power cuts on nine machines used the same code.
