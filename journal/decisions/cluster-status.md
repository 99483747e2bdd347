# The whole cluster's state from any node

Status: current.

## The problem

A pause is deliberately not gossiped, so only a node's observers knew of it, and no node had totals. Prometheus scrapes
every node, so whatever `/metrics` costs is multiplied by the node count.

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Gossip pauses and counters in the node records | Every change reaches every node: the gossip storm that the design avoids. |
| Ask every node over TCP | Up to 1,000 TLS handshakes for one `status`. |
| An aggregation tree | A paused inner node hides its subtree, and it still needs a way to fetch each node's details. |
| **Ask over UDP on demand; one node does so periodically, and heartbeats spread its totals** | One datagram each way for each node. The periodic survey asks 50 nodes a second at any size. A timeout that grows with a node's rank replaces an election. |

The event loop creates the answer, so a node whose heartbeat thread alone runs does not answer.

## Cost

UDP payload sent by whole simulated nodes in kB/s, as the mean (maximum) over the nodes, for 25 s:
`lumen-experiments/scripts/run detection.StatusCostExperiment 30 300 1000`.

| Nodes | Idle | One node paused | One `status` a second |
|---|---|---|---|
| 30 | 7.3 (10) | 7.9 (12) | 7.7 (12) |
| 300 | 7.9 (15) | 7.9 (15) | 8.2 (43) |
| 1,000 | 7.8 (24) | 7.8 (24) | 8.1 (127) |

The mean is flat. The node that serves `status` pays in proportion to the cluster, as it does for the JSON. The idle
maximum was not traced; the periodic survey explains about 7 kB/s of it. Totals and copy counts add 52 bytes to a
heartbeat, and no packet.

On 90 real processes with TLS and the small profile, `/v1/status` took 0.06 to 0.15 s, and 1.2 to 1.3 s while a node
was paused. All three nodes that were asked showed it as `BUSY`.

## Choices

- `CLUSTER INFO` says `partial`, not `fail`, when some slots have no quorum. ioredis's ready check disconnects on
  `fail`, so a reconnecting client would lose all keys instead of a few.
- `check-stop` is stricter than a vote count. A `SLOW` or just started home votes, but a quorum that depends on it
  cannot take the load. A full cluster may still restart, because that is how it gets more memory.
- A full node is not ready, although it serves reads and overwrites. The manual says what that means for a load balancer.
