# After a pause of a saturated node, a cut-off had readings from after its time

Status: fixed.

**Found by** an independent tester (a model). Up to 5 of 10 cut-offs had readings whose call came seconds after their time.

**Cause.** `ParallelAccess` read the clock before the phase read its sockets. After a pause, frames that were sent during it got the earlier time.

**Fix.** Each `RecordGroup` reads the clock after its last frame, so no arrival precedes its call. It costs one clock reading for each group.

**Test.** `ParallelAccessTest.stampsAGroupWithTheClockAfterItsLastFrame`.
