# A record late in a large Java batch undid a reset

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of the reset fixes (a model). The old meter's 9001 was the last of 50,001 records, whose first parts waited for paused homes.
After 2 s the key was reset, and sequence 1 was saved. 9001 then replaced it, in 2 of 2 runs.

**Cause.** The age of each part counted from that part's start, and only four parts start with the call. The wait for backpressure was not counted either.

**Fix.** `RequestSubmitter` takes the arrival time when the call begins, and passes it to the router with every part. Deadlines are unchanged.

**Cost.** A new meter's record gets `TIMEOUT` if its call began before the reset.

**Tests.** `BatchSplitterTest` checks each part's arrival time, and `LifeCycleTest.writeThatWaitedInAClientDoesNotUndoAReset` fails if the router ignores it.
No test covers the wait for backpressure.
The tester's script and its control passed 3 of 3 runs each.
