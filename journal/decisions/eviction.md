# Evicting a slow node, and maintenance

Status: current.

## Problem

A node with a slow disk stayed in the ring for good, and most of its keys had two current copies.

## Decisions

Options marked "reasoned" were not built.

| Question | Option | Verdict |
|---|---|---|
| The delay | The age of the present state (reasoned) | A node that alternates between `SLOW` and `DOWN` is never evicted. |
| | **Proposers time both states together** | Both also count toward the brakes. |
| The rejoin | When it is `ALIVE` (reasoned) | Outside the ring it receives no copies, so its state says nothing about its disk. |
| | The node refuses by itself (reasoned) | It cannot tell why it was evicted, and loses the count when it restarts. |
| | **A backoff in the ring**: 30 minutes, times 4, up to a day | The joint epoch adds it, because the node may look healthy at the final one. A restart ends it. |
| Maintenance | Gossip (reasoned) | A power cut loses it, and the node that is down cannot publish it. |
| | A duration in the ring (reasoned) | Each restart of a proposer would begin it again. |
| | **A wall-clock end in the ring** | A wrong clock moves an eviction, which is safe at any time. Paxos orders it against the eviction. |

## Results

`SlowEvictionTest` has six simulated nodes with default delays, and one at half of the disk, CPU or link
capacity that its 400 writes/s need. Within 7 minutes it is evicted and all digests are equal, with no failed
request. Ten minutes of uniform overload, of a slow rack, or of a 2 s pause every 10 s leave the ring at epoch 1.

Six real processes with TLS on one shared 32-core machine, in one run: `lumen bench --meters 800000
--write-rate 54000 --read-rate 8000 --warmup 0 --duration 450`, with data on a tmpfs and no node warm-up.
After 30 s, a preloaded library capped one node's disk at 4 MB/s. It was `SLOW` after 29 s, and the eviction
was final after 331 s, of which the copy took 1.7 s. No request failed, and `verify` found equal replicas.

That run showed that an evicted node stays `SLOW`. From 40 nodes on, where the brakes permit it, it would
have been evicted again on its rejoin, even with a repaired disk. The delay now counts only time in the ring.

Before flow control dropped a lagging home's copies, a slow disk did not become `SLOW` in this test.

## One unexplained late eviction

A tester once saw no eviction within 120 s, where 50 s were expected, after all five nodes had been paused for 7.5 s and one stayed paused. The logs were not kept, and 13 repeats were correct.
In 100 simulated runs of those pauses without load, every eviction was final 26 to 30 s after the eviction delay. By reading, a second `SLOW` node on the overloaded machine
would have suspended the eviction, as intended.
