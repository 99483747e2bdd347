# Metrics counted no unavailable partition beside a cut link

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). One home was dead, and all packets between the other two were dropped. Half of the writes failed, but three of five nodes reported 0. 0.2.0 does the same.

**Cause.** Other nodes learn of a broken link from `PEER_UNREACHABLE`, which needed heartbeats over that link.

**Fix.** A co-replica that stays `SUSPECT` and unanswered for 20 s gives the same problem. A dead one is `DOWN` before that, and a paused one `BUSY`.

**Cost.** The nodes of an isolated rack now report this warning too.

**Test.** A new assertion of `QuorumEvidenceTest.homesThatCannotReachEachOtherAreNoQuorum` failed without the fix. The tester's script passed 3 of 3 runs, and its control one.
