# On long paths, two nodes close each other's connections for minutes

Status: open.

**Found by** an independent tester (a model). After a restart of all three nodes with a one-way delay of 300 ms, they voted after 285 s.

**Cause, by reading.** `Link.hasPrecedence` yields if the node's own handshake is older than 1 s, so both ends close their own connection. `ReconnectBackoff` has no jitter, so the next attempts collide too.

**Test.** `OpenRingBugsTest.simultaneousConnectsLivelock`, expected to fail.
