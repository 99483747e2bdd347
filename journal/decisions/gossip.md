# Gossip

Status: current.

## Problem

1,000 nodes must meet from three seeds, and hear of a verdict, a refutation or a new epoch within a second or
two. An idle node's cost must not grow with the cluster. Exchanging a digest entry for every node in every
round, as Cassandra does, is linear in the node count, so it was ruled out and not built.

## Design

- One record for each disk ID, ordered by incarnation, then `DOWN` over not `DOWN`, then run ID. Nothing is
  persisted and no clock is compared: a restarted node begins at 1, is shown its old record, and refutes it.
- Every datagram carries its sender's whole record. That is about half of a 122-byte heartbeat, and removes the
  join handshake and every "unknown sender" case.
- **Rumors:** a change goes to 3 random nodes in each of 3 rounds, 100 ms apart, the first at once.
- **Anti-entropy:** each heartbeat carries an 8-byte digest of the view. On a mismatch, the node sends 128 bucket
  digests and receives the buckets that differ. While views agree, nothing but heartbeats is sent.

## Rumors against anti-entropy

```sh
lumen-experiments/scripts/run detection.DisseminationExperiment 1000
```

1,000 simulated nodes, 20 changes, one seed. The other rows change `FANOUT` and `ROUND_COUNT` in `RumorSpreader`.

| Rumors | Until all know, mean | Maximum | Bytes per change and node |
|---|---|---|---|
| None (fan-out 0) | 1,251 ms | 1,380 ms | 2,296 |
| 1 round | 309 ms | 360 ms | 920 |
| 2 rounds | 225 ms | 340 ms | 1,148 |
| **3 rounds** | 189 ms | 280 ms | 1,635 |
| 5 rounds | 193 ms | 220 ms | 2,573 |

Anti-entropy alone was expected to be the cheap, slow option. It is slow and also expensive, because each pull
costs 512 bytes of digests and a whole bucket. One round would do here, as anti-entropy covers the nodes that it
misses within a heartbeat. Three rounds won because the small profile's heartbeat is four times slower, and because
more rounds gain nothing.

| 1,000 simulated nodes (`GossipTest` with `-Dlumen.nodeCount=1000`) | Default | Small profile |
|---|---|---|
| All have met, from 3 seeds | 1.7 s; 2.5 s at 10% loss | 4.5 s |
| A new epoch is everywhere, with a 30 ms fetch at each hop | 0.3 s | 0.6 s |
| 1,000 simultaneous changes are everywhere | 1.3 s | 3.9 s |
| One change is everywhere | 0.2 s | 0.4 s |

Simulated events take no CPU time. With 1,000 real heartbeat threads on a shared 32-core VM, meeting took 9.2 s.
The steady cost is 4.3 kB/s per node at 30 nodes and 5.6 kB/s at 1,000; it follows the number of co-replicas.

## Stale verdicts after a partition

Each side of a partition declares the other `DOWN`, and `DOWN` wins at equal incarnation. Merged directly, a
healed partition therefore marks healthy nodes `DOWN` on their own side.

| Handling of a verdict that arrives by anti-entropy | Result after healing |
|---|---|
| Merge it | 90 nodes, a third cut off: each majority node saw 15 false verdicts on average, and up to 55 |
| Show it to the accused, and wait two heartbeat intervals for its refutation to be gossiped | 0 at 30 nodes. At 1,000, a quarter to a half of the nodes still saw false verdicts, because hundreds of refutations queued behind each other |
| **The same, and the accused answers directly** | 0 at 30 and at 1,000 nodes; all `ALIVE` 1.3 s after healing |

## Forgetting

A `DOWN` record counts as absent in the digests, and is not accepted for an unknown disk ID. So nodes forget it at
different times without disagreeing, and without teaching it to each other again. A stale live record that comes
back later is observed by its neighbours, and becomes `DOWN` once more.

## Two clusters

A node with no ring sends cluster ID 0, which every cluster accepts, so it could carry one cluster's records into
another. A cluster ID in each record would cost 8 bytes per record. Instead, the node adopts the first cluster ID
that it receives, before it merges anything. A node that still sends 0 has then never heard from any cluster. The
cost: a joiner that met the wrong cluster must be restarted, as it must be anyway to correct its seeds.
