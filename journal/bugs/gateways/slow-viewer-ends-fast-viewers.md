# A slower viewer ended the viewers that kept up

Status: fixed. No release had it.

**Found by** an independent tester (a model), in the [fix for slow viewers](slow-viewers-crash-node.md), with a set at 92% of its limit.

**Cause.** Viewers were charged in the order of their last round's end. One whose round spans a refresh ends last, but has the oldest snapshots.

**Fix.** They are ordered by the refresh at which their last complete round began.

**What remains**, by reading: an ended viewer that does not read keeps its watch's set reachable until its connection times out.

**Test.** `SlowViewerTest.viewerThatEndsAnOldRoundLastDoesNotDisplaceTheOthers`.
