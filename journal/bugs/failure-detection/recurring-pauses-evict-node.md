# Recurring pauses made a node `SLOW`

Status: fixed.

**Found by:** an independent stress tester (a model).

**Symptom.** A node that was stopped for 2 s in every 5 s was `SLOW_CPU` after 33 s, and was then evicted for 30 minutes.

**Cause.** Only a whole window of 3 s without a deficit lowered the score, and none fitted between the pauses.

**Fix.** `PauseDetector` recognizes a pause by a late tick of the heartbeat thread. The pause and the second after it are taken out of the counts and out
of the detector's clock, so a window is 3 s of running time. A CPU quota also delays that thread, so only a late tick after 0.5 s without lag is a pause.

Discarding each window with a pause was rejected by reasoning: a slow node with frequent pauses would have no window. The first version
stopped a node that paused before its first window, by changing an immutable map. Runs on processes found that.

**Limits and cost.** A stall shorter than one heartbeat interval and 125 ms may go unrecognized: 0.375 s, or 1.125 s with the small profile. A slow node that also pauses is found
later. Three processes at 9,000 writes/s, one run each, gave these seconds until `SLOW`. The load average was about 160 before and 220 after.

| Fault | Before | With this fix and [that of the broken link](one-broken-link-evicts-node.md) |
|---|---|---|
| 2% of a core | 32 | 38 |
| 0.5% of a core | 41 | 46 |
| 0.1 MB/s inbound, until a cause of missed copies is named | 33 | 32, as `SLOW_CPU` |

**Tests.** `SlowStateLoadTest.frequentPausesAreNotSlow` fails without the fix. `pausesDoNotHideSlowHome` covers the other direction, and
`SlowStateTest.pauseBeforeFirstWindowDoesNotPreventReadiness` the early pause.

**On processes.** The tester's script and its control exited with 0, three times each, at load averages of about 200 on 32 cores.
