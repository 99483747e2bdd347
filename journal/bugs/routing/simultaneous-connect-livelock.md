# On long paths, two nodes close each other's connections for minutes

Status: fixed.

**Found by** an independent tester (a model). After a restart of all three nodes with a one-way delay of 300 ms, they voted after 285 s.

**Cause.** `Link.hasPrecedence` yields if the node's own handshake is older than 1 s, so both ends close their own connection. `ReconnectBackoff` has no jitter, so the next attempts collide too.

**Fix.** The lower disk ID yields only if its HELLO, not its attempt to connect, is older than 1 s plus the connection's round trip. Two HELLOs cross within one round trip, so no jitter is needed.

**On processes.** Three new TLS nodes with a one-way delay of 450 ms all voted 20 s after `init`, in one run. A restart of all nodes was run only in the simulator.

**Test.** `LongPathTest.nodesThatStartTogetherConnect`; four of its five cases fail without the fix.
