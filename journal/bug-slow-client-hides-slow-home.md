# A client behind a slow link hides a slow node (open)

**Found by** the developers (models), by reading, and then shown in the simulator. A home with too slow a disk was not `SLOW` in 90 s while one client's own link was saturated.

**Cause.** That client's writes wait for credit, so the co-replicas count as saturated. Beside those, a node with over half of their speed is not `SLOW`.

**Why it is open.** The tolerance is intended under real overload, where an eviction would remove capacity. `SlowStateLoadTest.homeWithOverHalfTheSpeedIsSlowOnceCoReplicasKeepUp`
shows that it ends with the overload. A home cannot tell whether the sender's link or its own is the limit, and [weighting the senders](slow-state.md#attempts-that-failed) was rejected earlier.
No further fix was attempted.

**Test.** `SlowStateLoadTest.slowClientHidesSlowHome` passes while the bug exists.
