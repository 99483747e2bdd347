# After a restart of all nodes, the others wait 15 s for a disk that has been replaced

Status: open.

**Open. Found by** a developer (a model), who repeated the 30-minute fault tests. The one at the memory limit failed its rule `AVAILABILITY`; [the figures](../../measurements/fault-tests.md#before-release-030).

**Cause.** Since [the fix of the rolled-back vote](rolled-back-node-votes.md), a node waits for each co-replica until that is `DOWN`. A member that nobody has heard since the restart has no
address, so another disk ID at its address is no evidence, and the verdict takes 15 s. The fault test often erases a disk and kills all nodes before the ring has replaced it. Its partitions then
failed for about 13 s after the others served again, against 2 s in 0.2.0.

**Not attempted.** A live node with the member's name could count as that evidence. But a name is weaker evidence than an address, and an early verdict lets a rolled-back disk vote without its witness.
That risks a wrong answer to save 13 s after two faults at once. The test's limit is unchanged.

**Test.** `OpenBugsTest.restartOfAllNodesWaitsForAReplacedDisk`, expected to fail.
