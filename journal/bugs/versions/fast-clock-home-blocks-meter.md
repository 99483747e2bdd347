# One node with a fast clock erased a reading, and blocked its meter

Status: fixed.

**Found by** an independent tester (a model). A reset through a node whose clock was a year ahead, with that clock as its generation, ended as `TIMEOUT`, and was then on all three homes.

**Cause.** The fast home accepted it, and repair checks no limit.

**Fix.** The home refuses it too; see [the other report of this cause](../backup/future-generation-makes-backup-unrestorable.md), which has the cost.
A key that release 0.4.0 has given such a generation stays blocked until that time.

**Test.** `WriterTimeTest.homeWhoseClockIsAheadRefusesWhatTheOthersRefuse`.
