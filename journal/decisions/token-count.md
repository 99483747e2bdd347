# One, two or four tokens per node

Status: current.

## The problem

Release 0.1.0 gave each node 4 aligned tokens ([ring.md](ring.md)), and so 8 co-replicas (peers). On
300 machines the cost is in packets, one for each link and interval. The design's prototype had a
write p99 of 50 ms with 8 peers and 29 ms with 2. The open question was what fewer tokens cost.

**One token is shipped.** It is the best or equal on balance, movement and availability, and loses
about a second in a rebuild. `TokenAllocator.TOKENS_PER_NODE` is read only by `init`; a stored ring
stays as it is. To build another variant, change that constant.

## The rings

`lumen-experiments/scripts/run ring.TokenCountComparison 1`. Each cell is for 1 / 2 / 4 tokens, all
with the shipped rebalancer. Nodes join and leave one at a time. Load is relative to the rack's mean,
and is the worst of all steps; the other columns describe the last ring. Churn replaces as many random
nodes as there are. The racks of 1,000 nodes are unequal.

| Nodes | Sequence | Max load | Peers, mean (max) | Replica sets | Moved/ideal | Two failures lose a quorum, % |
|---|---|---|---|---|---|---|
| 30 | Fresh | 1.00 / 1.00 / 1.00 | 2.0 (2) / 4.0 (4) / 6.9 (8) | 10 / 20 / 40 |  | 6.90 / 13.79 / 23.68 |
| 30 | +30%, racks in turn | 1.10 / 1.10 / 1.20 | 2.0 (2) / 4.5 (6) / 4.6 (6) | 13 / 33 / 37 | 1.00 / 0.99 / 1.03 | 5.26 / 11.88 / 12.01 |
| 30 | One eviction | 1.10 / 1.07 / 1.13 | 2.8 (7) / 4.6 (6) / 6.8 (9) | 15 / 24 / 39 | 1.00 / 1.00 / 1.00 | 9.85 / 16.26 / 24.14 |
| 30 | Churn | 1.22 / 1.21 / 1.21 | 5.9 (10) / 5.0 (9) / 5.7 (10) | 42 / 34 / 40 | 0.99 / 0.99 / 1.00 | 20.23 / 17.24 / 19.54 |
| 300 | Fresh | 1.00 / 1.00 / 1.00 | 2.0 (2) / 4.0 (4) / 7.9 (8) | 100 / 200 / 400 |  | 0.67 / 1.33 / 2.64 |
| 300 | One join | 1.01 / 1.01 / 1.01 | 2.1 (10) / 4.0 (6) / 7.8 (8) | 105 / 205 / 400 | 0.99 / 0.99 / 0.99 | 0.69 / 1.33 / 2.61 |
| 300 | One join in each rack | 1.01 / 1.10 / 1.01 | 2.0 (2) / 4.0 (6) / 7.7 (8) | 101 / 205 / 400 | 0.99 / 1.06 / 0.99 | 0.66 / 1.32 / 2.57 |
| 300 | +30%, racks in turn | 1.18 / 1.20 / 1.25 | 2.0 (2) / 4.6 (8) / 5.7 (9) | 130 / 345 / 419 | 0.98 / 1.00 / 1.05 | 0.51 / 1.19 / 1.45 |
| 300 | +30%, rack by rack | 1.19 / 1.19 / 1.25 | 2.4 (9) / 4.9 (10) / 5.5 (11) | 167 / 385 / 414 | 1.00 / 0.99 / 1.07 | 0.62 / 1.25 / 1.42 |
| 300 | +30%, random racks | 1.19 / 1.20 / 1.25 | 2.7 (10) / 4.7 (9) / 5.7 (11) | 199 / 346 / 427 | 0.98 / 1.00 / 1.06 | 0.69 / 1.20 / 1.47 |
| 300 | +100%, racks in turn | 1.18 / 1.23 / 1.25 | 2.0 (2) / 4.6 (10) / 5.0 (10) | 200 / 508 / 586 | 0.99 / 0.99 / 1.01 | 0.33 / 0.77 / 0.84 |
| 300 | One eviction | 1.13 / 1.13 / 1.14 | 2.1 (9) / 4.0 (6) / 8.0 (10) | 107 / 206 / 404 | 1.00 / 1.00 / 1.00 | 0.70 / 1.35 / 2.67 |
| 300 | 100 evictions and rejoins | 1.13 / 1.13 / 1.21 | 2.0 (2) / 4.0 (4) / 7.5 (10) | 100 / 200 / 404 | 1.00 / 1.00 / 1.00 | 0.67 / 1.33 / 2.49 |
| 300 | -30% | 1.22 / 1.22 / 1.22 | 6.0 (13) / 6.4 (11) / 9.4 (15) | 277 / 291 / 386 | 1.00 / 1.00 / 1.00 | 2.89 / 3.05 / 4.49 |
| 300 | Churn | 1.23 / 1.23 / 1.23 | 5.7 (12) / 6.3 (12) / 5.5 (11) | 357 / 389 / 335 | 0.99 / 0.99 / 1.00 | 1.91 / 2.11 / 1.83 |
| 1,000 | Fresh | 1.02 / 1.02 / 1.02 | 2.2 (4) / 5.3 (6) / 9.2 (12) | 382 / 981 / 1647 |  | 0.22 / 0.53 / 0.92 |
| 1,000 | +30%, racks in turn | 1.22 / 1.19 / 1.25 | 2.1 (6) / 4.7 (10) / 6.4 (10) | 478 / 1147 / 1627 | 0.94 / 0.96 / 1.05 | 0.17 / 0.36 / 0.50 |
| 1,000 | One eviction | 1.14 / 1.12 / 1.20 | 2.2 (9) / 5.3 (8) / 9.2 (12) | 389 / 985 / 1648 | 1.00 / 1.00 / 1.00 | 0.22 / 0.53 / 0.92 |
| 1,000 | Churn | 1.23 / 1.23 / 1.23 | 5.8 (12) / 6.7 (13) / 6.3 (11) | 1183 / 1320 / 1262 | 0.99 / 0.99 / 0.99 | 0.59 / 0.67 / 0.63 |

- Two failed nodes take a quorum away exactly if they are peers, so the last column is mean peers /
  (nodes - 1). Such an outage is 4 times rarer with one token, and 4 times larger: 1% of the keys at 300
  nodes. The expected number of unavailable keys is the same.
- A client that holds a twentieth of a fresh ring of 300 nodes has 15 to 18 homes, instead of about 60.
- Wrong guess: that one token would hand an evicted node's whole range to one neighbour. The rebalancer
  splits it among 6 to 8 nodes. The two surviving homes have 7 to 9 peers until it rejoins.
- The advantage lasts while racks grow alike and failed nodes return or are replaced. After shrinking or
  long random churn, all three have about 6 peers. So an old ring gets no closer than that to 2.

## Latency

30 one-core machines at the fleet's load per node, commit 4cc93a6, one run each; write p50 / p99 in ms.

| Tokens | Sharded Java clients | Cluster-aware RESP |
|---|---|---|
| 1 | 11.6 / 24.8 | 98 / 594 |
| 2 | 16.6 / 46.6 | 89 / 643 |
| 4 | The run missed its start time | Overloaded, with errors |

## Rebuild and eviction

Seconds from the joint to the final epoch, for a node with 400,000 records of 200 bytes, with no load.
Measured before the data path was rebuilt; the copy does not use it.

| Tokens | Simulator, disk replacement, 30 / 300 / 999 nodes | Simulator, removal of a dead node | 30 processes, disk replacement | Eviction | Rejoin, empty |
|---|---|---|---|---|---|
| 1 | 3.6 / 3.5 / 3.5 | 0.5 / 0.5 / 0.5 | 3.9, 4.0, 3.4 | 1.4, 0.6, 0.5 | 2.4, 1.6, 1.9 |
| 2 | 3.7 / 3.9 / 3.7 | 0.4 / 0.5 / 0.6 | 3.6, 3.3, 3.3 | 0.7, 0.5, 0.6 | 1.1, 0.9, 1.0 |
| 4 | 9.3 / 9.2 / 9.1 | 0.6 / 0.5 / 0.5 | 3.2, 2.7, 2.7 | 0.8, 0.5, 0.4 | 0.7, 0.7, 0.3 |

The commands are `ring.SimulatedRebuild NODES TOKENS` (2 ms round trip, no CPU time, one seed) and
`ring.ProcessRebuild DIRECTORY 30`. The processes ran on a 32-core virtual machine at a load average
of 43 to 64, one variant after another, so their differences are rough.

A node pulls its replica sets in parallel, so on processes one token copies about a second longer,
beside an eviction delay of 300 s. The simulator shows the opposite, which I did not expect and did not
trace. Its nodes have the small profile's 1 MiB commit buffer, for which four pulls may compete.

## How a new node chooses its partitions

From 300 nodes with one token, growing by 30%, the racks in turn:

| Rule | Max load | Min load | Peers, mean (max) | Moved/ideal |
|---|---|---|---|---|
| Only the constant changed: take one token from the most loaded node | 1.24 | **0.00** | 3.8 (8) | **2.59** |
| Take a quarter share from each most loaded node | 1.23 | 0.76 | 3.0 (9) | 1.01 |
| Of all nodes above the mean, take what adds the fewest pairs of peers | 1.24 | 0.71 | 2.2 (8) | 1.02 |
| The same, only of nodes within 6% of the most loaded | 1.24 | 0.74 | 2.0 (2) | 1.00 |
| **Shipped:** within 5.5%, and a fifth of a share | 1.18 | 0.81 | 2.0 (2) | 0.98 |

The third rule passes over loaded nodes until they exceed the bound and shed data: growing from 3 to
1,000 nodes moved 1.13 times the ideal, and one step 4.9 times. A cost for splitting a range saved 1 to
4% of the ranges, and was dropped. No rule looks for the other racks' new nodes: taking their segments
simply adds the fewest pairs.

## What relied on overlapping replica sets

| Symptom with one token | Cause | Fix |
|---|---|---|
| `BusyNodeTest.toleratesANodeThatReceivesNothing` failed with 23 verdicts | With one peer in a rack, the other observers there got heartbeats only by subscribing | Observation is mutual, which adds no datagram |
| After a restart with the seeds gone, nodes did not find each other (`LostSeedsTest`) | A node stored only its peers' addresses | It also stores the next six members' |
| `recover` could wait for ever when two homes were lost and all nodes restarted | The third home had no witness left, and so never accepted a proposal | The recovery is forced |

A starting node now asks 2 witnesses instead of 8 whether its disk was rolled back.

Clusters of 6, 9 and 12 nodes are now disjoint triples, so tests that need overlap ask for a ring of 4
tokens: every third simulator seed, the rotating pauses, the lost rack and the ring refresh. The codec
and ring-change property tests draw 1 to 4. Multi-process tests start with 3 to 6 nodes; with 3 or 4,
the replica sets are the same as before.
