# A node that refreshes an open cut-off reports that it does not vote

Status: fixed.

**Found by** an independent tester (a model), in 3 of 3 restarts of all nodes with an open cut-off, and 0 of 3 without. Writes were saved, while the status showed all partitions as unavailable
for 8 to 56 s, with 400,000 keys on a busy machine. No data is lost.

**Cause.** A node [is ready only after its refresh](closing-trusted-a-restarted-home.md), and that rule held it in `CATCHING_UP`. The phase also tells the status whether it votes.

**Fix.** It enters `SERVING` when it votes. `hasStarted`, on which readiness and `check-stop` depend, waits for the refresh. A ring change no longer waits for it, which is safe:
a new home needs two refreshed pages, or one from every running home. The simulator still counts a damaged disk as lost until its node has refreshed.

**Test.** `CutoffTrapTest.restartedNodesVoteDuringTheirRefreshButAreNotReady`.
