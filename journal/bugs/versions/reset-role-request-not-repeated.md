# A Java reset failed although its dead connections were replaced in time

Status: superseded by [versions](../../decisions/versions.md).

**Found by** a tester of the fix of dead proxy connections (a model): 1 to 5 resets got `UNAVAILABLE` in 6 of 7 faults.

**Cause.** The client asked each home for its role only once.

**Fix.** It repeats the request every 0.5 s until the deadline.

**Test.** `LifeCycleTest.resetRepeatsARoleRequestThatItsConnectionsLost` fails without the fix. The script passed 3 of 3 runs.
