# Jedis pipelines and node-redis threw in a rolling restart

Status: open in the libraries; the manual gives the retry.

**Found by** an independent protocol tester (a model). The manual promised no errors, but about 90 Jedis pipelines threw while three nodes restarted.

**Cause.** A Jedis cluster pipeline neither resends nor refreshes its map, and node-redis does not resend. A stopped node can tell them nothing, and
`MOVED` before the stop would be an error for standalone clients: see [slot-maps.md](../../decisions/slot-maps.md).

**Correction.** The server is unchanged. The manual limits the claim to the libraries that resend, and gives the retry for the other two.
The line that redis-py 4.3.4 needs stays for the same reason: its deep copy fails inside the library, whatever a server replies.

**Test.** `RollingRestartIT` now also runs a Jedis pipeline and node-redis with those retries. Its other callers still have none. It passed 2 of 2 runs.
`StockClientBugsIT.jedisPipelineThrowsAfterANodeStops` and `nodeRedisRejectsACommandAfterANodeStops` are expected to fail without them.
