# Two errors do not name their cause

Status: open.

**Found by** an independent tester (a model). A seed with the RESP port gives "Invalid frame". Without a quorum, `watch` and `mirror` print only `TIMEOUT`.

**Cause, by reading.** `Frame` reads `-ERR` as a length, and `FeedFollower` prints only the outcome.

**Test.** `lumen-tests/open-bugs/errors-omit-their-cause.py`, expected to fail.
