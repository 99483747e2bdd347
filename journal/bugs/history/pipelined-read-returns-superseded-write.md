# A pipelined read returned a write that was `SUPERSEDED`

Status: fixed.

**Found by** an independent tester (a model). `METER.DELETE key N` and `METER.GET key` in one pipeline gave `SUPERSEDED` and then null, with no fault.

**Cause.** A read runs beside the earlier writes of its connection, and `OverlappedWrites` laid every acknowledged write over its result. A `SUPERSEDED` record need never have been stored.
After `STALE_GENERATION` or `CONFLICT`, the read could return a version below the one that the outcome had reported.

**Fix.** Only a `SAVED` write is laid over the result. Any other verdict gives a lower bound (`Outcome.computeMinStoredVersion`). If neither the result nor a saved write reaches it, the command's keys are read again (`RepeatedRead`).

A later write of the pipeline has waited only for the first read, so the second can find that write. The version that the reply needs is then on no home, and the command fails with `TIMEOUT`.
That needs a second writer of the key between the first read and the rejected write, and a higher write after the read in the same pipeline.

| Option that lost, by reasoning | Why |
|---|---|
| Later writes wait until the read is final | A key that is written and read alternately gets one step for each commit: [the backlog](../../decisions/resp-hot-keys.md) returns. |
| Report the rejected write as `SAVED`, because the read shows that it was concurrent | That is an answer that no quorum gave, and two values of a version would both be saved. |

**Cost.** One read for each such command, one at a time on a connection. A sole writer's late and duplicate writes need none, because its saved writes or the first result explain them.

**Tests.** `PipelineOrderTest.aReadAfter*` and `aRepeatedReadReturnsNoLaterWrite`. The simulator's `PORT_READ` now requires the lower bound of each outcome.
`readsEqualSequentialExecutionForAnyCompletionOrder` reorders writes in its fake backend, which then answered `SUPERSEDED` where a router answers `SAVED`. The fake now answers as the router; the test already counted both as equal.
