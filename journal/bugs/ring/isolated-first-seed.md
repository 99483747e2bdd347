# Ring commands timed out if their first seed was cut off

Status: fixed.

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** `remove`, `maintenance` and `abort-change` waited on a first seed that reached no other node, although the other seeds worked.

**Cause.** The first seed that answered was used.

**Fix.** With several seeds, these commands prefer the first of three that hears a majority of voting members (`ConnectionOptions`). If none does,
they behave as before. `status` and `check-stop` report the view of the seed that the operator named first.

**Cost.** Up to three more requests for each command.

**Test.** `StatusCommandsIT.ringCommandsSkipASeedThatReachesNoMajority` failed before the fix, and passes.

**On processes.** With a packet filter, the four commands failed on 58960712. With the fix, three runs and three controls passed.
