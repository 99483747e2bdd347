# A joiner in a crash loop kept the ring joint

Status: fixed.

**Found by:** an independent tester of disk faults (a model).

**Symptom.** A joiner's first commit failed in every run, and its supervisor restarted it. The ring stayed joint for all 420 s, and one more dead member made half of the keys unavailable.

**Cause.** Each restart ended the `DOWN` state before its 15 s had passed, and the stall timer ran only in the short times between. A restart would also have ended the backoff.

**Fix.** From a new home's fifth run in one epoch on, its time as `DOWN` counts toward the stall, and its restarts do not end the resulting backoff.

**Cost.** After such a node is repaired, it waits for the backoff: 2 minutes at first, 1 hour at most. With an empty directory it joins at once.

**Tests.** `StalledChangeTest.joinerInCrashLoopIsAbortedAndItsRestartsDoNotEndTheBackoff`.

**Also checked.** The receivers of a removal, an eviction and a recovery use the same timer.

**On processes.** The tester's script and its control exited with 0 in 3 of 3 runs each.
