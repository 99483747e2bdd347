# After a restart of all nodes, the others wait 15 s for a disk that has been replaced

Status: fixed.

**Found by** a developer (a model), who repeated the 30-minute fault tests. The one at the memory limit failed its rule `AVAILABILITY`; [the figures](../../measurements/fault-tests.md#before-release-030).

**Cause.** Since [the fix of the rolled-back vote](rolled-back-node-votes.md), a node waits for each co-replica until that is `DOWN`. A member that nobody has heard since the restart has no
address, so another disk ID at its address is no evidence, and the verdict takes 15 s. The fault test often erases a disk and kills all nodes before the ring has replaced it. Its partitions then
failed for about 13 s after the others served again, against 2 s in 0.2.0.

**Fix.** The catch-up skips a member that gossip has not shown if a live disk has both its name and one of the addresses that this node had stored (`InactiveHomes.isReplaced`). In a running cluster, another disk at
the member's address gives a `DOWN` verdict at once, so this is no weaker. No format changed. A name alone was rejected: the original may be about to start elsewhere, with the evidence of a rollback.

**What still waits 15 s.** A replacement at another address, and a ring that is younger than the 2 s after which addresses are stored. The ring change still awaits the verdict.

**Test.** `UnreachableWitnessTest.restartOfAllNodesDoesNotWaitForAReplacedDisk` fails without the fix; its second case requires the wait at another address.

**On processes.** The first read succeeded 6.9 s after the start of three nodes on busy CPUs, against 16.6 s without the fix. Each ran once.
