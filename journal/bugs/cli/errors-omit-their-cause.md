# Two errors do not name their cause

Status: fixed.

**Found by** an independent tester (a model). A seed with the RESP port gives "Invalid frame". Without a quorum, `watch` and `mirror` print only `TIMEOUT`.

**Cause.** `Frame` reads `-ERR` as a length, and `FeedFollower` prints only the outcome.

**Fix.** The HTTP port hands a peer's frame to RESP, whose `-ERR` `Frame` names. `FeedFollower` prints the exception's message.

**Test.** `FrameTest.namesThePortIfTheReplyIsARespError`, `ProtocolDetectorTest` and `FeedFollowerTest.retryNamesItsCause`. The script that showed it on processes passes.
