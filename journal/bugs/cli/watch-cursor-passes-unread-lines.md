# `watch --cursor-file` skipped the lines that a failed consumer left in the pipe

Status: fixed.

**Found by** an independent tester (a model). A consumer read 20 of 300 lines and exited. After a restart, the other 280 never appeared.

**Cause.** A line counted as processed once it was written, and a pipe holds about 900.

**Fix.** `FeedFollower` takes a mark of the consumer's output with each checkpoint, and stores the checkpoint once the mark is reached. For a pipe, that is when its unread bytes (`FIONREAD`) are all later than the mark. A file is synced first.
A second tester showed the same loss with a socket pair as the output (`watch-cursor-passes-socket-output`), which `SIOCOUTQ` now covers. That alone failed the script: a peer that closes discards its unread bytes, so a hang-up also holds the cursor back.

**Rejected.** Waiting after each page until the pipe is empty: a dead reader never empties it, and only a write reports that.

**What remains.** A line in the reader's own buffer looks like a processed one, because a pipe carries no acknowledgement. The manual says so.

**Tests.** `DashboardIT.cursorDoesNotPassTheLinesInAPipe`, `StandardOutputTest`.
