# A late write waits behind a larger value that two full homes refuse

Status: fixed.

**Found by** seed 10513.

**Symptom.** Two homes are full, and the third is paused. A client writes sequence 92 with a larger value, and then a late 91 that would fit. Both end as `TIMEOUT`.

**Cause.** Only the paused home can tell whether 92 was applied anywhere, so it waits until its deadline. `WriteChain` sent a lower write only after the earlier higher ones had ended, and
91 was then too close to its own deadline to be sent. Nothing is lost.

**Fix.** [The lower write is sent at once](../../decisions/write-order.md), and only its answer waits. It is `SAVED` when the higher one times out. The seed passes.

**Test.** `WriteOrderTest.lateWriteIsSavedBehindAValueThatTwoFullHomesRefuse`.
