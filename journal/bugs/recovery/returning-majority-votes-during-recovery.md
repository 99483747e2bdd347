# A returning majority voted on its conflicting ring until a forced recovery was final

Status: fixed.

**Found by** the developer (a model) of [the abort for returned homes](recovery-ignores-returned-home.md), in the simulator.

**Cause.** Until the final epoch, a count of live nodes decides which ring is abandoned. The recovering nodes left out the disks that they give up, but those disks counted each other, so both sides voted.

**Fix.** A node that knows of a conflicting recovery epoch leaves out the same disks. It does so only while a holder of that epoch, and a quorum of its acceptors, are live and not abandoned.
One machine with the ring of an interrupted recovery thus cannot keep a cluster from voting.

**Test.** `SupersededRingTest.recoveryEndsAlthoughMachinesReturnDuringItsCopy` now also requires that no returning machine votes. With 12 nodes it fails without the fix. It was not run on processes.
