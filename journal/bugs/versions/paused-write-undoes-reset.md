# A write in a paused node's socket undid a reset

Status: superseded by [versions](../../decisions/versions.md).

**Suspected by** an independent history tester (a model), from reading, and then reproduced on three processes. A node is paused, and the old
meter's sequence 9001 waits in its socket until the client gives up. The key is reset, and 1 to 5 are saved. The node resumes, and every
node returns 9001: 3 of 3 runs over RESP, and 3 of 3 over HTTP.

**Cause.** A RESP or HTTP write has no generation and no deadline of its own. The node starts the deadline when it reads the request, and
`Restamper` gives it the current generation. The Java client is not affected, because only the caller's own router restamps.

**Fix, for a pause.** For 2 s after its event loop has stalled for 2 s or more, a node does not restamp a write if the key has been reset
and its stored version was received since the stall began. The write ends as `TIMEOUT`. A live meter repeats it, and a stopped one does not.

**Cost.** In those 2 s, new writes of such keys through that node get `TIMEOUT` too. Keys that were never reset are not affected.

**No complete fix exists** without a generation in each write. A request that a proxy holds, that TCP retransmits after a partition, or that a
library resends has the same bytes as a new meter's. A shorter pause, a backlog that takes longer to read, or a paused machine whose clock
stops is not covered either. Dropping the writes of closed connections was rejected: some clients time out without closing, and others
close their sending side and still wait for the reply.

**Test.** `LifeCycleTest.writeThatWaitedForAPausedNodeDoesNotUndoAReset`, which fails with the mutation `RESTAMP_AFTER_PAUSE`. The case above
passed 3 of 3 runs over RESP, over HTTP and without the pause.
