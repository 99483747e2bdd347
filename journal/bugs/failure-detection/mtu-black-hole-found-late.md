# An MTU black hole can take longer than 14 s to detect

Status: fixed.

**Found by** an independent tester (a model). The node was still `ALIVE` after 21 s in 3 of 4 runs.

**Cause.** Not the new connections, as first read: `PeerPath` reset its count in any round in which the peer was `BUSY` or not heard. With three processes, the node was `SLOW` after 14 and 16 s.
When its peers had an fsync of 400 ms for 2 s in every 9, it took 29 and 30 s, and the problem was `SLOW_NETWORK`.

**Fix.** Such a round neither counts nor resets. Only an answer, a `DOWN` verdict or a new run of the peer resets the count.
Beside those lagging peers, the node now reported `LARGE_PACKETS_DROPPED` after 20 s, twice; otherwise after 16 s.

**Test.** `EvictionTest.briefPausesOfThePeersDoNotHideBlockedTcp`.
