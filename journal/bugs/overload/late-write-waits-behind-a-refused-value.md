# A late write waits behind a larger value that two full homes refuse

Status: open.

**Found by** seed 10513.

**Symptom.** Two homes are full, and the third is paused. A client writes sequence 92 with a larger value, and then a late 91 that would fit. Both end as `TIMEOUT`.

**Cause.** Only the paused home can tell whether 92 was applied anywhere, so it waits until its deadline. `WriteChain` sends a lower write only after the earlier higher ones have ended, and
91 is then too close to its own deadline to be sent. Nothing is lost.

**Remedy, not built.** Send the lower write at once, and hold only its answer. That is part of the planned order of overlapping writes, so the chain gets no further patch.

**Test.** `OpenBugsTest.lateWriteWaitsBehindAValueThatTwoFullHomesRefuse`.
