# A slot map of one node stranded a redis-py client

Status: fixed.

**Found by** an independent protocol tester (a model). After a crash of all nodes, the first to return named itself for every slot. redis-py replaced
its seeds with that map, and later failed for as long as that node was down.

**Cause.** A slot with no available home falls back to the asked node, and no reply ever makes a client refresh.

**Fix.** `CLUSTER SLOTS` answers `UNAVAILABLE` if the map would name one node. The text contains `CLUSTERDOWN`, at which redis-py 4.3.4 asks its next seed.
`CLUSTER NODES` is unchanged, because it also lists the members without slots.

**Cost.** A cluster client cannot start through a node that hears no other home, where it could not have written either.

**Test.** `ClusterCommandsTest.refusesASlotMapOfOneNode` fails without the fix. The expected-to-fail script passed 3 of 3 runs, as did its control.
The tester's own, with redis-py 8.1.0, ran once: 255 of 255 writes were saved while the node was down.

**Checked again** by an independent reviewer (a model), after [the refusal was narrowed](busy-homes-refuse-slot-map.md). The unit test fails without the refusal, but it only marks two homes as `DOWN`.
`StatusCommandsIT.firstNodeAfterACrashOfAllNodesRefusesASlotMap` crashes all nodes and restarts one, and also fails without it. The tester's script passed once more, with 247 of 247 writes saved.
