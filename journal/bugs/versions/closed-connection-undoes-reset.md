# A write that waited in a node undid a reset

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of the connectors (a model). The old writer sent 9001 and closed its connection. The write waited behind a delete of
a key with two paused homes, or in a partitioned node. The key was reset, sequence 1 was saved, and 9001 then replaced it. Release 0.2.0 is affected.

**Cause.** A write took the generation that it found when it ran. [The guard for pending writes](resent-reading-undoes-reset.md) counted only from the
write's admission, and only the time before the reset.

**Fix.** `Restamper` ends a write as `TIMEOUT` if it arrived before the reset time and is now 0.5 s old. The connection's `ArrivalClock` gives the arrival. It
lagged by up to 0.75 s with no backlog, which would have failed a write just after a reset, so it now leaves out the time that it waits for the client. It also
restarts at the connection's own successful reset, because a pipeline of resets and writes orders each write after its reset.

**Rejected.** Dropping the commands of a closed connection: a half-closed client sends the same FIN and awaits its replies, and the old writer need not close.

**Cost.** A new meter's write gets `TIMEOUT` on a connection whose backlog began before the reset, until that has waited 0.5 s for its client or received 32 MiB.

**Remains.** These count as new, like [a write that is sent again](resent-reading-undoes-reset.md):
- A write that overlaps the reset and is less than 0.5 s old. `ResetSealTest.concurrentResetsWritesAndReadsOfOneKeyAllSucceed` requires that.
- A write behind a successful reset of another key in its pipeline. The records of a run share one arrival time.
- A write that waits in the network, or in an idle connection's socket during a pause that [the node does not detect](short-pause-undoes-reset.md).

`OpenBugsTest.brieflyDelayedWriteUndoesReset` and `ResetInPipelineTest.aResetOfAnotherKeyClearsTheAgeOfAWrite` were their expected-to-fail tests. [The first two cases are fixed](pending-write-undoes-reset.md).

**Tests.** `LifeCycleTest.writeThatWaitedInAGatewayDoesNotUndoAReset`, and two in `ResetInPipelineTest`; they fail without the fix. The script with the delete showed
the bug in one run before it. With it, both scripts and their controls passed 3 of 3 runs each.
