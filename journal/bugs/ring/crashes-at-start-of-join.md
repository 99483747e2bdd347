# Writes failed for 2 s if a member and a joiner crashed as a join began

Status: fixed.

**Found by** the [independent check](../../measurements/independent-check.md) (a model), as its finding I.

**Cause.** The joint quorum needed both remaining joiners. Each had asked the old homes before the change, but then waited 2 s for the dead joiner as a witness.

**Fix.** A joiner whose sources answered it in the epoch just before the joint one does not wait for other joiners. No earlier run of its disk can have voted in that join.
A joiner that restarts during the change still asks them.

**Test.** `JoinStartTest` fails with 7 of its 10 seeds without the fix. It was not run on processes.
