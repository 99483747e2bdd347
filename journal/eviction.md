# Evicting a slow node, and maintenance

## Problem

A node with a slow disk stayed in the ring for good, and most of its keys had two current copies.

## Decisions

Options marked "reasoned" were not built.

| Question | Option | Verdict |
|---|---|---|
| The delay | The age of the present state (reasoned) | A node that alternates between `SLOW` and `DOWN` is never evicted. |
| | **Proposers time both states together** | Both also count toward the brakes. |
| The rejoin | When it is `ALIVE` (reasoned) | Outside the ring it misses no copy, so it would rejoin within seconds, every 6 minutes. |
| | The node refuses by itself (reasoned) | It cannot tell why it was evicted, and loses the count when it restarts. |
| | **A backoff in the ring**: 30 minutes, times 4, up to a day | The joint epoch adds it, because the node may look healthy at the final one. A restart ends it. |
| Maintenance | Gossip (reasoned) | A power cut loses it, and the node that is down cannot publish it. |
| | A duration in the ring (reasoned) | Each restart of a proposer would begin it again. |
| | **A wall-clock end in the ring** | A wrong clock moves an eviction, which is safe at any time. Paxos orders it against the eviction. |

## Results

`SlowEvictionTest` has six simulated nodes with default delays, and one at half of the disk, CPU or link
capacity that its 400 writes/s need. Within 7 minutes it is evicted and all digests are equal, with no failed
request. Ten minutes of uniform overload, of a slow rack, or of a 2 s pause every 10 s leave the ring at epoch 1.

Before flow control dropped a lagging home's copies, a slow disk did not become `SLOW` in this test.
