# Abandoned nodes served, and recovered nodes called themselves abandoned

Status: fixed.

This file also covers `recovered-cluster-reports-abandoned`.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** After a forced recovery, the lost machines returned with an epoch that the survivors had missed. Two of them reported `ABANDONED_RING`, yet
returned 1,000 old readings and acknowledged 1,000 writes. Four of them made the four recovered nodes report it too.

**Cause.** The flag stopped only the supply of the ring. It was set by a count of live nodes, without regard to which ring was forced over which.

**Fix.**
- A ring *supersedes* a conflicting one if Paxos chose an epoch after a forced epoch that the other lacks, it has given up a member of the other, and the
  reverse does not hold. A node that sees a superseding ring is abandoned for the rest of its run. The holders of a superseded ring are not counted.
- Otherwise the count decides as before, but the disks that a running recovery gives up do not count against it.
- An abandoned node is unverified: it neither commits, nor votes on records or in Paxos. It refuses `recover`. Its router needs no change, because no quorum answers it.

The verdict is not stored. If the recovered cluster is lost too, a restart makes the old machines usable again.

**What remains.** Machines that reach no recovered node serve their old ring, as the two sides of a partition do if `recover` runs during it.
`OpenBugsTest.isolatedMachinesServeOldRing` shows that. A restarted minority [was fixed later](isolated-minority-serves-old-ring.md).

**Tests.** `SupersededRingTest`, with 3, 6 and 12 nodes, and a return after and during the recovery.

**On processes.** Both of the tester's scripts and their controls exited with 0 in 3 of 3 runs each.
