# A copy that advances is aborted in its receiver's fifth run

Status: fixed.

**Found by** an independent tester of the core (a model), as a lead. In the simulator, a joiner that stored 10 new records a second was aborted because it "made no progress for 60 s".
Every record stayed readable. The next attempt is due after 2 minutes, and counts its runs anew.

**Cause.** Each run counts its steps from 0. From the fifth run on, `CopyProgress` accepts only a count above the highest since the fourth began, so that [a crash loop](failing-joiner-never-aborted.md) is no progress.

**Fix.** The receiver stores its count with each step that gets further than any before it, and a new run continues from there. A run that advances exceeds the highest count, and one that
only repeats itself does not. Accepting the steps of any long run would have let a crash loop keep the ring joint. No new field is gossiped.

**Test.** `WatermarkTest.advancingCopyContinuesInTheFifthRunOfItsReceiver`.
