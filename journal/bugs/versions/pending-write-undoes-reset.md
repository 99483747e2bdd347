# A briefly pending write undid a reset

Status: superseded by [versions](../../decisions/versions.md).

**Found by** the developer of [an earlier fix](closed-connection-undoes-reset.md) (a model), and in a variant after a short pause by an independent tester of the connectors (a model).
An old meter's write that had reached a node before the reset replaced the new meter's reading, if it was less than 0.5 s old or followed another key's reset in its pipeline.

**Causes.** `Restamper` exempted young writes, so that writes which overlap a reset would never fail. And a connection's reset restarted the arrival time of all its later writes.

**Fix.** The exemption is deleted. The comparison of milliseconds rounds against the write, and a reset's result is delayed by 2 ms, so that its caller's next write is never affected.
`PrecedingResets` keeps the keys that a connection has reset, and only their writes take a later arrival time. It is consulted only after a generation mismatch.

That alone left the tester's variant in 1 of 36 trials. By reading, the resumed node had first read the socket after the reset. A short pause now lasts until the second tick after it:
`LifeCycleTest.writeThatIsReadJustAfterAShortPauseDoesNotUndoAReset`.

**Rejected, by argument.** `SUPERSEDED` for an overlapping write: it is an acknowledgement, so a clock that is a few milliseconds ahead would lose a new meter's reading.

**Cost.** Each write that is pending at a reset of its key gets `TIMEOUT` at once. If the proposer's clock is ahead, so can one just after the reset. A connection keeps up to 16,384 key hashes until its next reset or its end.

**Remains.** A write that is still in the network or an unread socket has no known age: [the resent reading](resent-reading-undoes-reset.md).

**Tests.** `LifeCycleTest.resetFailsTheWriteJustBeforeItButNotTheWriteJustAfterIt` and `ResetInPipelineTest.aWriteKeepsItsArrivalTimeBehindAResetOfAnotherKey` have the triggers of the
two expected-to-fail tests that they replace. [One test changed](../reviews/test-changes.md#writes-that-overlap-a-reset). The tester's script and its control passed 3 of 3 runs each.
