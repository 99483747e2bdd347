# A RESP client with no backlog got TIMEOUT after a reset

Status: fixed by [versions](../../decisions/versions.md).

**Found by** an independent tester of the reset fixes (a model). A client awaited each pipeline of a write and a `PING`. After another client's reset, its writes of
the new meter got `TIMEOUT` for 7 to 8 s. [An unreleased fix](closed-connection-undoes-reset.md) had caused it.

**Cause.** The time in which `PING` waited behind the write added to the age of all later requests, because `ArrivalClock` assumed that TCP might hold a backlog.

**Fix.** TCP holds a backlog only if the node has stopped reading. New input restarts the clock if no request waits, and the socket has been read without
interruption for 250 ms. RESP and HTTP share the clock.

**Remains.** The node stops reading when 1 KiB of RESP commands, or a pipelined HTTP request, waits. A client that causes this at least every 250 ms still
accumulates age: `ResetInPipelineTest.aPipelineInheritsTheAgeOfALargeAnsweredPipeline`. Restarting the clock whenever all replies are sent was rejected by argument:
the rest of an old pipeline may then be unread, or in the client's send buffer, and would undo a reset.

**Test.** `ResetInPipelineTest.aPipelineDoesNotInheritTheAgeOfAnAnsweredPipeline` fails without the fix. [One test changed](../reviews/test-changes.md#a-connections-backlog).
The tester's script and its control passed 3 of 3 runs each.

**A second look**, by argument. An empty socket just after the node resumes reading would show that no backlog is left. But Netty reports no empty poll, and a client's next request can arrive before
that poll. A timer in its place would take a pause of the node for an empty socket, and turn a needless `TIMEOUT` into an undone reset.

**Second fix.** A RESP connection now reads up to 64 KiB ahead of a waiting command, instead of 1 KiB, so such a pipeline leaves nothing in TCP. The clock's rule is unchanged. It reads that far only while
under a quarter of its input pool is in use and its client takes the replies; the first draft lacked the second condition, and failed `ResourceLimitsTest.stopsReadingFromAClientThatDoesNotRead`.
The tester's script, with 500 writes behind the `PING`, had 5 timeouts in one run before it. With it, that script and its control passed 3 of 3 runs each.

**Still open** for larger pipelines and for pipelined HTTP (`HttpConnectionTest.aWriteInheritsTheAgeOfAnAnsweredPipeline`). Once the receive window has closed, the rest of an old pipeline and a new pipeline both arrive one round trip after the node has caught up,
so no test of the socket, such as `FIONREAD`, tells them apart. Only reading without a bound would.
