# A starved home stopped being SLOW when it lost its vote

Status: fixed.

**Found by** `SlowStateLoadTest.slowHomeIsFoundForEverySenderAndCapacity`, with 1% of the needed CPU, after an unrelated change of the event order.

**Cause.** After 29 s without a tick, the home asks its witnesses again, and does not vote. Three windows without a vote counted as a recovery, although it missed every copy.

**Fix.** Such a window counts only if the home misses no copies in it.
