# A write late in a paused node's pipeline undid a reset

Status: superseded by [versions](../../decisions/versions.md).

It was a remaining case of [the write in a paused node's socket](paused-write-undoes-reset.md).

**Found by** an independent tester of the reset fixes (a model). A paused node is sent one RESP pipeline of 1,000 pairs of a write and a delete
of other keys, followed by the old meter's sequence 9001. After 6 s the key is reset through another node, and 1 to 3 are saved. When the node
resumed, 9001 was `SAVED`, every node returned it, and the new meter was blocked: 2 of 2 runs. With 0 or 300 pairs, the bug did not show.

**Cause.** `Restamper` guarded only the writes that started within 2 s of the resume. Each delete waits for the commands before it, so this
pipeline of about 100 KB takes longer. So can an HTTP pipeline, and any write that waits for a quota.

**Fix.** The guard uses a write's arrival time instead of its start. Each RESP and HTTP connection has an `ArrivalClock`, which stands still while
the connection has a backlog. It passes a point in time once the connection has since waited 250 ms in total for its client, or received 16 MiB.
`Restamper` keeps the last 16 pauses, because a backlog can outlast several.

Counting the bytes in the socket at the resume was rejected: the rest of the pipeline is in the client's send buffer.

**Cost.** The guard lasts up to 0.75 s longer, and on a connection that is always backlogged for up to 32 MiB of its input.

**Not covered.** A backlog with no pause, for example behind a stalled replica set. [A later fix](closed-connection-undoes-reset.md) covers it.

**Tests.** `ResetInPipelineTest`, `HttpConnectionTest.aPipelinedWriteKeepsItsArrivalTime` and `LifeCycleTest.writeInTheBacklogOfAPausedNodeDoesNotUndoAReset`
fail without the fix. The tester's script passed 3 of 3 runs, as did its control.
