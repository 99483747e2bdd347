# `check-stop` approved the stop of a node that stalled during the check

Status: fixed.

**Found by** an independent tester (a model). With one full home, and a pause of 1.8 s of the named node, the command exited with 0. After the stop, 1,000 of 1,000 new keys failed.

**Cause.** A node that missed the survey counted as no voter, so its stop seemed to lose nothing, and every check of the remaining homes was skipped.

**Fix.** An unknown counts against the stop. A named node is a voter unless it is `DOWN` or its gossip says that it does not vote (`StopCheck.isVoter`); a remaining home still has to answer.

**Cost.** Beside a full or slow co-replica, the stop of a hung node is approved only once that node is `DOWN`.

**Test.** `FullHomeStopCheckTest.stallOfTheStoppingNodeDoesNotHideAFullHome`.
