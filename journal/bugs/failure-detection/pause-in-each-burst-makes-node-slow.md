# A pause in each burst of writes made a node `SLOW`

Status: fixed.

**Found by:** an independent stress tester (a model).

**Symptom.** With all writes in 3 s of every 15 s, a pause of 1 s in each burst made the node `SLOW_CPU` after two or three bursts.

**Cause.** The idle time after a burst counts as the burst did, so each pause scored 15 s.

**Fix and cost.** [Pauses are left out of the comparison](recurring-pauses-evict-node.md). The rule for idle time stays, because it finds a slow disk under bursts.

**Test.** `SlowStateLoadTest.pauseInEachBurstIsNotSlow` fails without the fix.

**On processes.** The tester's script and its control exited with 0, three times each, at load averages of about 200 on 32 cores.
