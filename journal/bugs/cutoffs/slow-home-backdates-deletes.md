# One slow clock let later deletes and resets remove readings from a cut-off

Status: fixed.

**Found by** an independent tester (a model). One clock was 45 s behind. 200 meters that were deleted or reset 10 s after the cut-off's time lacked their reading in it.

**Cause.** Each home stamped an arrival with its own clock, and the earliest time of any home counts.

**Fix.** A home stamps with its own clock, or with the later time that both other racks have reached. It never lowers its clock for that:
a stated clock is late by its transit time, or by a pause of the receiver, and would then backdate a write.

**Test.** `WriterTimeTest.homeWhoseClockIsBehindDoesNotBackdateADeletion`.

**Cost.** If the clocks of two racks are ahead, the third now follows them. A restart beside a dead home needed [a further fix](../restart/slow-clock-after-restart-beside-dead-home.md).
