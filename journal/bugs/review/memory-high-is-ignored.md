# A node ignored `MemoryHigh=`

Status: fixed.

**Found by** an independent tester (a model), by reading.

**Cause.** The JDK reads only `memory.max`, for the heap and for the size that `ResourcePlan` divides. Above `memory.high`, the kernel throttles the process.

**Fix.** `bin/lumen` finds the lowest limit of the cgroup and its ancestors. If that is a `memory.high`, it passes it to the JVM (`MaxRAM`) and to the plan.

**Test.** `PackagingIT.nodePlansForMemoryHigh`. By hand, the same setup gave a plan for the whole machine without the fix. It replaces `/sys/fs/cgroup` by a tmpfs in a private namespace, because the machine has the memory controller only in version 1. No run used a real `memory.high`.
