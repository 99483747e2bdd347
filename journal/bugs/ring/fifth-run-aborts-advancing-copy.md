# A copy that advances is aborted in its receiver's fifth run

Status: open.

**Open. Found by** an independent tester of the core (a model), as a lead. In the simulator, a joiner that stored 10 new records a second was aborted because it "made no progress for 60 s".
Every record stayed readable. The next attempt is due after 2 minutes, and counts its runs anew.

**Cause.** Each run counts its steps from 0. From the fifth run on, `CopyProgress` accepts only a count above the highest since the fourth began, so that [a crash loop](failing-joiner-never-aborted.md) is no progress.

**Why it stays open.** This is an argument from the code; no fix was built. Accepting the steps of any long run lets a slow crash loop keep the ring joint, in which one more failure blocks writes.
To tell the two apart, a receiver must gossip progress that survives a restart, which is a new field.

**Test.** `OpenBugsTest.advancingCopyIsAbortedInTheFifthRunOfItsReceiver`, expected to fail. Its control has one restart less.
