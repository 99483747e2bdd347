# A reset outlived its deadline

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent client tester (a model): with paused nodes, `reset` returned after 6.3 s with a timeout of 5 s.

**Cause.** The request for the role and the reset itself each had a whole timeout.

**Fix.** They share one deadline. No cost.

**Test.** `LifeCycleTest.resetEndsAtItsDeadline` fails without it. The script and its control passed 3 of 3 runs.

**Remains.** The deadline starts on the client's I/O thread, not at the call. A scan page still has one timeout for its listing and
another for its read; it writes nothing.
