# `recover` ended while the rest of a cut-off majority held its leases

Status: fixed.

**Found by** an independent tester (a model), on processes.

**Symptom.** Four of six nodes were cut off. After 35 s two of them were stopped, and `recover` ended in 3 s. The other two returned an old reading, and saved a write that the new ring lacked.

**Cause.** The wait counted from the `DOWN` verdicts. The cut-off nodes did not share those verdicts, and had granted each other leases until two of them stopped.

**Fix.** If the members that are gone could form the quorum of a lease, the wait counts from the recovery epoch.

**Cost.** Such a recovery, for example of two nodes of three, lasts at least 22 s (122 s with 300 members), however long they have been `DOWN`. The copy runs meanwhile.

**What remains.** A quorum that still runs when the recovery epoch begins is the [known limit](isolated-minority-serves-old-ring.md).

**Test.** `RingLeaseTest.remainderOfAnIsolatedMajorityStopsVotingBeforeARecoveryEnds` fails without the fix.
