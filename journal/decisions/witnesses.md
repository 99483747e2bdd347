# Observers as witnesses

Status: current.

## Problem

A starting node asked only its co-replicas. With one token per node those are two, so a rollback went unnoticed
while one was paused and the other had been down. `UnaskedWitnessTest` reads a stale value on 8fcc7be.

## Options

| Option | Verdict |
|---|---|
| Ask every node (reasoned) | 1,000 TLS handshakes for each restart. Any node can hold evidence, because every datagram carries the commit. |
| **Ask the observers**: the nearest live member of each rack, in both directions of the disk ID order | At most 6 more connections, and the answer precedes the first vote. A silent observer that is not yet `DOWN` costs a start 2 s. It misses former observers. |
| **Gossip the recovered commit; a node that is ahead connects** | Covers every reachable witness for 8 bytes in a record, and opens no connection to an intact disk. It may come after the first vote. |

Both are built. Observers also store their evidence now; before, that took a handshake.

## What the seeds find

With `--mutation ONLY_CO_REPLICA_WITNESSES`, in seeds 1 to 200:

| Fault in the mix | Failing seeds |
|---|---|
| A rollback with all co-replicas stopped | 0 |
| Also no requests through the nodes' routers, whose connections expose the rollback by accident | 1 |
| Also a start after 6 s, when pending retries have ended (dropped) | 1 |
| Detection within 4 s instead of 30: the end of the faults had been starting the co-replicas | 6 |

Without the mutation, all 200 pass.
