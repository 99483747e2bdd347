# A client behind a slow link hid a slow node

Status: fixed.

**Found by** the developers (models), by reading, and then shown in the simulator. A home with too slow a disk was not `SLOW` in 90 s while one client's own link was saturated.

**Cause.** That client's writes wait for credit, so the co-replicas count as saturated. Beside those, a node with over half of their speed is not `SLOW`.

**Why it was hard.** The tolerance is intended under real overload, where an eviction would remove capacity. `SlowStateLoadTest.homeWithOverHalfTheSpeedIsSlowOnceCoReplicasKeepUp`
shows that it ends with the overload. A report does not tell whether the sender's link or the home is the limit, and [weighting the senders](../../decisions/slow-state.md#attempts-that-failed) was rejected earlier.

**Attempts,** in the simulator. Both made a node `SLOW` in this bug's test. Both also did so under uniform overload, which is worse than the bug.

| A wait for credit counts as saturation | False verdict |
|---|---|
| Only while the home's commits are slow | In all three cases of `slowestHomeIsNotSlowUnderUniformOverload`, after 36 to 78 s |
| Also while two senders wait | After 36 s with one client, and links of 35, 40 and 40% of the load. The unchanged code reports nothing in 90 s. |

**Fix.** A home that senders have waited for during 9 s measures itself (`SaturationCheck`). If its disk made no write late, its event loop was at most half busy, and a co-replica could send it padding at the rate
of its copies, their waits are no saturation.

**A second bug, found while testing that.** A home that misses a sender's copies grants it 8 KiB of credit while another sender waits. With an fsync of 60 ms and one slow client, a single stall thus kept a healthy home
at a third of its copies for good, and 0.4.0 made it `SLOW`. A home with spare capacity no longer does that.

**Cost.** The slow home is found about 9 s later than without such a client. While one waits, each of its homes downloads half a second's copies every 9 s.

**Tests.** `SlowStateLoadTest.slowClientDoesNotHideSlowHome` and `FalseVerdictTest.slowClientDoesNotKeepAHomeBehindAfterOneStall` fail without the fix. Neither ran on processes.
