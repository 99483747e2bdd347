# A pipelined read returned a lower version than the read before it

Status: fixed.

**Found by** an independent tester (a model), with no fault. On one RESP connection, replies for one key fell from sequence 12 to 6, in 270 of 586 pipelines that also read a value of 2,000 bytes, and in 24 of 672 without it. 0.4.0 showed none.

**Cause.** Two runs that read one key were independent. The repetition of a truncated read, which is new since 0.4.0, made the earlier run the later one.

**Fix.** A read that follows any unanswered access of its key is registered in `OverlappedWrites`, and an earlier result counts as a saved write. So no read waits.
A value above the later read's limit is not copied: it gives a lowest version, and the key is read again if it is below that.

| Considered or tried | Result |
|---|---|
| Repeat every outdated run | By reasoning, each repetition outdates the following runs, so a hot key would serialize them. |
| Reserve the copy for each registered read | Six tests failed, which read one key many times; it would bring back part of the collapse of reservations. |

**Cost.** The copies are not reserved. Each is no longer than its read's own result may be, so they at most double a reservation.

**A fault of the fixture.** Five tests then failed with a missing entry. Netty's `EmbeddedChannel` runs pending tasks inside each write, so `writeReplies` was reentered, which no event loop does. `RespFixture` now prevents that.

**Test.** `PipelineOrderTest.aReadReturnsNoLowerVersionThanAnEarlierOne`; both cases failed before. The tester's script had no decrease in 217 pipelines.
