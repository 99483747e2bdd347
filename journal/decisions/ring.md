# Token allocation

Status: current, but [token-count](token-count.md) changed the token count and the rule for a new node.

The token count and the rule for a new node have since changed: see [token-count.md](token-count.md).

## The problem

A node's co-replicas set its batch size, its heartbeat cost and the reach of one stall, and the most
loaded node sets the capacity of the cluster. After any joins and removals, from 3 to 1,000 nodes
and with rack sizes within a factor of 2, the ring must keep max/mean load within a rack at 1.25
(1.05 when fresh) and at most 32 co-replicas per node. A change should move only that node's share,
in its own rack. The allocator runs on the event loop.

All figures come from this command, with seed 1. Only the times depend on the hardware: a 32-vCPU
AMD EPYC virtual machine, shared with other jobs.

```sh
mvn -q -pl lumen-experiments -am compile
java -cp lumen-client/target/classes:lumen-tests/target/classes:lumen-experiments/target/classes \
    io.lumen.experiments.ring.RingComparison allocated 1     # or: fresh, random-16
```

"Moved/ideal" is the number of partition copies that change owner, divided by the removed node's
load or by the new node's mean share. It is under 1 when a new node stops slightly short of the mean.

## Options

The first three columns are a fresh ring of 300 nodes. The others are the worst ring, and the total
movement, while growing from 3 to 1,000 nodes one at a time.

| Allocator | Max/mean load | Co-replicas, mean (max) | Replica sets | Growth: max load | Max co-replicas | Moved/ideal |
|---|---|---|---|---|---|---|
| 4 random tokens | 2.84 | 15 (39) | 1,139 | 3.72 | 43 | 1.02 |
| 16 random tokens | 1.82 | 50 (73) | 4,090 | 2.17 | 85 | 1.01 |
| 48 random tokens | 1.43 | 104 (128) | 9,440 | 1.62 | 140 | 1.00 |
| 256 random tokens | 1.22 | 158 (175) | 16,085 | 1.43 | 195 | 1.00 |
| 4 aligned tokens, allocated afresh at each change | 1.00 | 7.9 (8) | 400 | 1.02 | 23 | 120 |
| **4 aligned tokens, rebalanced incrementally** | 1.00 | 7.9 (8) | 400 | 1.17 | 12 | 0.99 |

No number of random tokens meets either bound. More tokens stop helping the balance, because at
1,000 nodes each owns only 49 of the 16,384 partitions. Allocating afresh moves nearly everything.

Considered and not built: 4 to 8 equal cells per node, with all cells halved or paired at once. Its
bounds can be proved, but the one removal that crosses a threshold moves half of all data, and whole
cells cannot give 1.05 for every rack size.

## The winner

**Fresh ring.** Each rack lists its nodes four times, shuffled differently each time. Range sizes
depend only on the rack's size, so equal racks share all boundaries. The last round takes the whole
rounding remainder; rounding each range by itself would give a node between 48 and 52 partitions at
1,000 nodes, which breaks 1.05. Unequal racks do not align, and have about 15 co-replicas.

**Changes** work on segments: consecutive partitions with the same three homes.

1. A removed node's segments go, whole if they fit, to the cheapest recipient. The cost is its load,
   plus 0.15 for each new co-replica, minus 0.25 for each adjacent segment that it already owns.
2. A new node takes about a quarter of its share from the most loaded node, until it is within a
   tolerance of the mean: 1% per node of the rack, at most 11%. The tolerance avoids splits.
3. A node over 1.25 gives a segment away as in step 1.
4. While a node has over 32 co-replicas, or the ring has over 256 + 6 ranges per node, the cheapest
   segment is merged into its neighbour. Only this step can touch an unchanged rack.
5. If step 4 does not converge, the result is a fresh ring. So the bounds do not rest on the
   heuristic; only the movement does. No sequence below got this far.

| Sequence | Steps | Max load | Max co-replicas | Final mean co-replicas | Final ranges | Moved/ideal | Worst step | Steps that touch another rack |
|---|---|---|---|---|---|---|---|---|
| Grow 3 to 1,000 | 997 | 1.17 | 12 | 5.0 | 882 | 0.99 | 1.1 | 0 |
| then churn | 2,000 | 1.24 | 12 | 7.4 | 1,375 | 0.99 | 1.1 | 0 |
| then shrink to 300 | 700 | 1.23 | 20 | 11.8 | 907 | 1.00 | 1.0 | 0 |
| then churn | 2,000 | 1.22 | 19 | 8.2 | 472 | 0.99 | 1.1 | 0 |
| then shrink to 3 | 297 | 1.22 | 21 | 2.0 | 1 | 1.00 | 1.0 | 0 |
| Churn at 9 nodes | 2,000 | 1.02 | 7 | 4.4 | 9 | 1.00 | 1.0 | 0 |
| Churn at 300, always removing the least loaded | 2,000 | 1.22 | 16 | 7.7 | 432 | 0.99 | 1.1 | 0 |
| Each rack of 100 to 200, 50 and 100 | 900 | 1.25 | 23 | 7.9 | 449 | 0.99 | 1.3 | 0 |

A separate sweep chained the sequences of `ChurnDriver` for 20 seeds, with all five choices of the
removed node and from 6 to 750 initial nodes (76,314 steps). Max load was 1.25, the most co-replicas
30, moved/ideal 1.00, and no step touched another rack. The worst single step moved 3.3 times its ideal.

At 1,000 nodes the slowest of 2,000 calls took 7 to 26 ms, depending on the machine's load. The first
call in a new JVM took 45 to 57 ms (six runs), and 97 ms once while seven other JVMs were starting.

## What each rule gains

One constant changed at a time from the first version (co-replica cost 0.1, adjacency bonus 0.1,
tolerance 11%, 6 ranges per node), on the first five sequences above.

| Variant | Max co-replicas | Mean at 300 nodes, after shrinking | Moved/ideal, 300 to 3 | Steps that touch another rack, 300 to 3 |
|---|---|---|---|---|
| First version | 26 | 11.5 | 1.13 | 32% |
| Least loaded recipient (neither weight) | 32 | 27.2 | 1.35 | 76% |
| No adjacency bonus | 30 | 10.5 | 1.39 | 76% |
| No co-replica cost | 32 | 20.4 | 1.03 | 8% |
| Tolerance 0 (exact shares) | 32 | 22.4 | 1.40 | 98% |
| Tolerance 6% | 27 | 14.7 | 1.19 | 56% |
| Adjacency bonus 0.2 | 23 | 12.4 | 1.00 | 0.3% |
| Range limit raised by 128 | 26 | 11.5 | 1.02 | 14% |
| **Shipped** | 21 | 11.8 | 1.00 | 0 |

- Exact shares are the worst choice: each change splits segments, until forced merges move half as
  much again as the ideal (1.52 from 1,000 to 300 nodes). A tolerance of 8% is a real alternative:
  max load about 1.17 instead of 1.23 under churn, for about 20% more co-replicas and ranges.
- Wrong guess: that a shrinking cluster must move about 1.7 times the ideal, because the number of
  segments has to fall and a merge moves data in three racks. Every removal moves segments anyway,
  and sending them to adjacent owners coalesces the ring at no cost.
- The first version's extra movement came from its own range limit, not from the co-replica bound.

## Weak points

- The least loaded node has about 0.7 of the mean under churn; only 0.6 is enforced.
- Growing from 3 to 999 nodes in one change gives most nodes one range and 2 co-replicas. That meets
  the bounds, but one stall then concentrates on two peers.
