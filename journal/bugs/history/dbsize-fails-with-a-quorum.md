# `DBSIZE` was `UNAVAILABLE` when one node paused

Status: fixed.

**Found by** an independent tester (a model). With one of three nodes paused, writes were `SAVED`, but `DBSIZE` failed in 4 of 4 pauses.

**Cause.** Each node decided from its own gossip whether it counted a replica set, and the running homes left that to the paused one. The check of the partition total
also let two equal errors cancel, and a caller joined a survey that had begun before its own write.

**Fix.** `DBSIZE` [no longer uses surveys](dbsize-omits-saved-keys.md). The router asks the homes, and the first quorum answers. A caller who arrives during a count gets the next one.

**Test.** `ExactKeyCountTest.differentVersionsNeedNoListingWithOneHomePaused`, `countsAllReplicaSetsWithOneNodePaused` and `callerDoesNotJoinAPassThatBeganBeforeItsWrite`. The bug's script passes.
