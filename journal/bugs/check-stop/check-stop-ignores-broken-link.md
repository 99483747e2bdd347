# check-stop approved a stop although the remaining homes could not reach each other

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). With TCP dropped between two of three homes, `check-stop` approved the third, and 200 of 200 writes then failed.

**Cause.** `StopCheck` and the partition counts judged each home alone. No report named an unreachable peer, and a link that
also dropped UDP was not reported at all.

**Fix.** A survey answer carries a `DataPathReport` with the co-replicas that left two probe rounds unanswered. A quorum counts only if one of
its homes reaches the others (`ClusterHealth.isConnectedQuorum`), in `check-stop`, the partition counts and readiness.
0.2.0 rejects a longer datagram, so the asking node sets a bit in the survey ID, which 0.2.0 returns unchanged and never sets. For a 0.2.0 node, and in
`/metrics`, a link counts as broken if both ends gossip `PEER_UNREACHABLE`.

**Cost and limits.** 2 bytes for each answer, and 8 for each unreachable peer. A link that broke in the last 4 to 6 s is not known yet.
A 0.2.0 seed still answers by its own rules.

**Test.** `QuorumEvidenceTest.homesThatCannotReachEachOtherAreNoQuorum`, with and without UDP, failed without the fix.
The script and its control passed 3 of 3 runs.
