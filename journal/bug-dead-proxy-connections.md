# A connection that died behind a proxy failed requests for 10 s

**Open: the fix below was undone, with its tests.** An independent tester of it (a model) showed `slow-link-closed-as-dead`: at 6 Mbit/s, a large reply in transit counted as silence, and 8 of 8 reads
timed out that had succeeded before. That failure is permanent, and the old one ends after 10 s. Another attempt must count received bytes, and also the progress of a large upload.
`OpenBugsTest.deadProxyConnectionsFailWrites` is restored unchanged.

**Found by** the author of the [detector of dead connections](dead-connections.md), as a case that it misses.

**How it showed.** When the open connections of a client or node delivered nothing and were never reset, its writes got `TIMEOUT` and then
`UNAVAILABLE`, although new connections worked.

**Cause.** The only early evidence was the kernel's count of retransmissions. A proxy's kernel keeps acknowledging, and JDK sockets do not
expose the count. That left the link's 10 s timeout.

**Fix.** After 1.5 s of silence, `SilentLinkChecker` sends `GET_ROLE` on the link and on a second connection. If only the second answers, it closes
the link, and the router repeats the requests. Release 0.2.0 answers that frame too. The check runs in `LinkPool`, so it covers clients and nodes.
A client's poll of the ring already had its own hedge.

**Cost.** A node that is paused for over 1.5 s gets one handshake from each sender, at most every 30 s. More would feed the
[collapse of CPU-bound nodes](bug-many-clients-cpu-bound-nodes.md), so the silence must also exceed four times the link's own handshake. A connection
that dies within 30 s of a check that found nothing still waits for the timeout. A link with over 1.5 s of queued data and no reply can be
closed in error, at most every 30 s.

**Test.** `DeadProxyTest`: its five cases with dead connections fail without the fix. The sixth shows that paused peers keep their links.
