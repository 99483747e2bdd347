# A client behind a slow link hides a slow node

Status: open.

**Found by** the developers (models), by reading, and then shown in the simulator. A home with too slow a disk was not `SLOW` in 90 s while one client's own link was saturated.

**Cause.** That client's writes wait for credit, so the co-replicas count as saturated. Beside those, a node with over half of their speed is not `SLOW`.

**Why it is open.** The tolerance is intended under real overload, where an eviction would remove capacity. `SlowStateLoadTest.homeWithOverHalfTheSpeedIsSlowOnceCoReplicasKeepUp`
shows that it ends with the overload. A home cannot tell whether the sender's link or its own is the limit, and [weighting the senders](../../decisions/slow-state.md#attempts-that-failed) was rejected earlier.

**Attempts,** in the simulator. Both made a node `SLOW` in this bug's test. Both also did so under uniform overload, which is worse than the bug.

| A wait for credit counts as saturation | False verdict |
|---|---|
| Only while the home's commits are slow | In all three cases of `slowestHomeIsNotSlowUnderUniformOverload`, after 36 to 78 s |
| Also while two senders wait | After 36 s with one client, and links of 35, 40 and 40% of the load. The unchanged code reports nothing in 90 s. |

**Test.** `SlowStateLoadTest.slowClientHidesSlowHome` passes while the bug exists.
