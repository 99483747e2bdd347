# A connection that died behind a proxy failed requests for 10 s

Status: fixed.

**Fixed**, at the second attempt.

**Found by** the author of the [detector of dead connections](../../decisions/dead-connections.md), as a case that it misses.

**How it showed.** When the open connections of a client or node delivered nothing and were never reset, its writes got `TIMEOUT` and then
`UNAVAILABLE`, although new connections worked.

**Cause.** The only early evidence was the kernel's count of retransmissions. A proxy's kernel keeps acknowledging, and JDK sockets do not
expose the count. That left the link's 10 s timeout.

**Fix.** After 1.5 s without a received byte, `SilentLinkChecker` sends `GET_ROLE` on the link and on a second connection. If only the second answers, it gets another
`GET_ROLE`, padded to the size of the link's oldest request. The link is closed only if that is answered within 1 s of the check's start, and the link still has no input after
three times as long. The router then repeats the requests. Release 0.2.0 ignores the frame's body too. The check runs in `LinkPool`, so it covers clients and nodes.
A client's poll of the ring already had its own hedge.

The requests that a dead connection has lost are repeated without the resend budget, once for each new connection. They are 2 s of traffic, and the budget is 0.4 s.

On processes with TLS, a client on JDK sockets sent 500 writes/s while a filter dropped all packets of its open connections:

| Client | Failed requests in each such fault |
|---|---|
| Before | 5,985, 6,065, 6,095 |
| With the check | 85, 85, 100, 75 |
| Also without the budget | 0, 0 |

**Failed.** The first version counted only complete replies, and had no padding. An independent tester (a model) showed `slow-link-closed-as-dead`: at 6 Mbit/s, a large reply
in transit counted as silence, and 8 of 8 reads timed out that had succeeded before. It was undone. With the present fix, those reads succeed and no connection is closed.

**Not built.** Moving the link to the second connection while the first stays open. Its pending requests would have to be repeated too, which doubles the load of a slow link.
The kernel's count of acknowledged bytes cannot show an upload's progress, because a proxy acknowledges them.

**Cost.** A node that is paused for over 1.5 s gets one handshake from each sender, at most every 30 s. More would feed the
[collapse of CPU-bound nodes](many-clients-cpu-bound-nodes.md), so the silence must also exceed four times the link's own handshake. A connection
that dies within 30 s of a check that found nothing still waits for the timeout, as does one whose check takes over 1 s. An uplink that needs over 1.5 s
for one frame may carry one more of that size, at most every 30 s.

**Test.** `DeadProxyTest`. Its eight cases with dead connections fail without the fix. The other three show that paused peers, a slow download and a slow upload keep their links.
