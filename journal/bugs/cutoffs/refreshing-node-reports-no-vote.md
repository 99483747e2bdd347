# A node that refreshes an open cut-off reports that it does not vote

Status: open.

**Found by** an independent tester (a model), in 3 of 3 restarts of all nodes with an open cut-off, and 0 of 3 without. Writes were saved, while the status showed all partitions as unavailable
for 8 to 56 s, with 400,000 keys on a busy machine. No data is lost.

**Cause.** A node [is ready only after its refresh](closing-trusted-a-restarted-home.md), and that rule holds it in `CATCHING_UP`. The phase also tells the status whether it votes.

**Remedy, not built.** Enter `SERVING` when it votes, and make the refresh a cause of "not ready" that `check-stop` honours.

**Test.** `CutoffTrapTest.restartedNodesReportThatTheyDoNotVoteWhileTheySaveWrites`, expected to fail.
