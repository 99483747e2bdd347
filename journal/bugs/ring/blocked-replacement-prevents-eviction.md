# A replacement that could not begin prevented the eviction

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** A node lost its disk, and returned with too little memory for its partitions. The lost disk was not evicted while that node waited.

**Cause.** `Planner` left every superseded member out of the evictions.

**Fix.** That filter is deleted. Evictions are planned only when no replacement can begin, whatever the reason. After the eviction, the waiting node is
an ordinary joiner, and its join marks the old disk as replaced.

**Cost.** The partitions move twice if the replacement becomes possible later.

**Test.** `FailedNodeTest.evictsLostDiskWhoseReplacementLacksMemory` fails without the fix.

**On processes.** The tester's script and its control exited with 0, three times each.
