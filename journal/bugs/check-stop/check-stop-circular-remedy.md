# With more than three nodes, two refusals of check-stop name each other

Status: fixed by [check-stop-pulls](../../decisions/check-stop-pulls.md).

**Open; no fix was attempted, for lack of time. Found by** an independent tester of the last fixes (a model), in 2 of 2 runs on four nodes. Two homes were full, and each lacked keys of another replica set. Every stop was refused.

**Cause.** `HomeComparison.describeRestartOrder` sees one replica set, so it finds no cycle across sets. The refusals are true, but their remedy cannot be followed.

**Test.** `FullHomeStopCheckTest.homesOfTwoReplicaSetsNameEachOther`, expected to fail.
