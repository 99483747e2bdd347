# Two pauses beside a broken link stopped all requests

Status: fixed. No release had it.

**Found by** an independent tester (a model), on processes.

**Symptom.** The link between two of three nodes was broken, and each of them paused once for 7 s. Every write was then refused until the link healed. 0.4.0 kept serving.

**Cause.** As a defence against [memory snapshots](memory-snapshot-keeps-run-id.md), every long pause and every expired lease discarded the catch-up. A catch-up waits for each home that is not `DOWN`, and the third node heard both ends of the link.

**Fix.** A measured pause and an expired lease end only the verification, as a pause did in 0.4.0. The catch-up is repeated only after a gap of 6 s in which the wall clock gained over 3 s on the monotonic clock.
`PauseDetector` reads the monotonic clock again after the wall clock, so a pause between two readings is no step.

**Cost.** A home that missed a write in a long pause or isolation can again form an old quorum with a resumed snapshot whose clock has not stepped. Snapshots are unsupported, and pauses are ordinary.
That case of `MemorySnapshotTest` became `OpenBugsTest.homeThatWasIsolatedFormsAnOldQuorumWithASnapshot`. A snapshot whose hypervisor advances both clocks counts as a measured pause.

**What remains.** A forward clock step, or a suspension, still has a restart's [wait for an unreachable home](restart-beside-blocked-home.md).

**Tests.** `LongPauseTest.nodesVoteAfterPausesBesideABrokenLink` and `nodesVoteAfterTheirLeasesExpireBesideABrokenLink` fail without the fix.
