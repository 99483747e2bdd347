# A node in a crash loop was never evicted

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** `fdatasync` failed, the node exited, and its supervisor restarted it. It was `ALIVE` for 0.4 s in each run, never voted, and its
partitions kept two copies.

**Cause.** `EvictionPolicy` ended an impairment at any sample that was neither `DOWN` nor `SLOW`.

**Fix.** An impairment ends when the member has voted for 10 s, or for the eviction delay if that is shorter. A member is still due only while it is
`DOWN` or `SLOW`, so a long catch-up after one restart evicts nothing. `CopyProgress`, the other timer of this kind,
[already counts runs](failing-joiner-never-aborted.md).

A longer interval was rejected by reasoning: the node of `DeadOrBusyTest.flappingNodeRepairsOnlyDroppedWrites` is up for about 17 s between its
verdicts, and must stay in the ring.

**Cost.** A node that stops again before it has voted for 10 s can be evicted at once. It rejoins by itself.

**Tests.** `FailedNodeTest.evictsNodeInCrashLoop` fails without the fix. `evictionDelayStartsAgainAfterNodeHasVoted` covers the other direction.

**On processes.** The tester's script and its control exited with 0, three times each.
