# A sender stayed with a slow coordinator, and refused writes that had two healthy homes

Status: fixed.

**Found by** the simulator, as seed 5821 at 1243477, which was [taken for a slow relay](../../decisions/relays.md#a-relay-that-is-itself-the-limit).

**How it showed.** In a replay on that commit, the relay was healthy. It refused records while it waited for the credit of a home with a slow link,
although its links to the other two were idle. That needs no relay. One forwarding client of three nodes, whose preferred home was slow from the
start, had 35,933 failures in 8 s at 7,000 writes/s.

**Cause.** A sender left a coordinator only if its lag exceeded twice the usual latency. Credit keeps a slow coordinator's latency constant, so it
became the usual one. `HomeBalancer` compares replica sets, and finds nothing if there is one, or most are slow.

**Fix.** While forwarded writes have waited for credit for 1 s, the sender avoids their coordinator for 1 s in every 3. If it has no other link,
it asks `HandshakeLoad` for one.

**Failed.** Counting a coordinator as late at 25 ms under saturation. A change of route waits for the earlier writes, and by then the lag is 0 again.
The waits also cost `SlowCoordinatorLinkTest` its pipelining.

**Cost.** A saturated set's pipeline drains up to twice in 3 s.

**What remains.** With three of seven nodes on links of 500 writes/s, and 14,000 writes/s through relays, 208 writes with two healthy homes failed.
That many timed out at a relay set whose three homes were all slow.

**Test.** `SlowCoordinatorTest`; seeds 53 and 78 were seen to fail without the fix.
