# A scan waited for the scans of closed connections

Status: fixed.

**Not a bug. Reported by** an independent tester of the connectors (a model). With the small profile, after 300 connections with pipelined scans had ended, a new scan
got no reply for 60 s. Their commands seemed to keep running.

**Cause.** A scan reserves the largest result, so few run at once, and the others [wait in order](../../../docs/operations/resources.md#flow-control-of-resp-and-http). A node cannot
tell a closed connection from a half-closed one before it has sent a reply. So each still has its turn, but its pipeline ends there.

One run on a loaded machine, with three small nodes and 300 closed connections. A scan of 2,000 records took 0.1 s there, the client's parsing included.

| Scans on each connection | A new `METER.GET` | A new scan | All connections closed |
|---|---|---|---|
| 1 | 0.2 s | 19.3 s | 19.3 s |
| 100 | 0.1 s | 16.9 s | 16.9 s |

The tester's script, limited to scans, large `MGET`s and silent lists, gave waits of 7 to 33 s in one run, after which at most 2 connections were open. The wait of 60 s did not repeat.
