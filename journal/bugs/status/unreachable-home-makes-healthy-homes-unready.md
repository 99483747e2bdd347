# A home that both co-replicas cannot reach made those two not ready

Status: fixed.

Found by an independent tester of the ring and health fixes (a model). A regression of be2a8a7, never released.

**Symptom.** With TCP dropped between one home and its two co-replicas on 6 nodes, all three answered 503 on `/health/ready`, although writes and reads
through the two succeeded. The count of unavailable partitions alternated between 8192 and 0.

**Cause.** Gossip does not name the peer of `PEER_UNREACHABLE`, so without a survey any two homes with that problem counted as a broken link.

**Fix.** A recent `DataPathReport` of either end refutes that guess. Readiness uses only the node's own report, so the unreachable home stays not ready.
The counts also use the latest survey's reports, for one survey interval and 3 s. A report that names the peer, or is truncated, refutes nothing.

**Cost.** While a quorum depends on such a link, every node surveys at the interval of the totals: at most 50 requests a second from each.
By reading, other nodes can count the partitions as unavailable for about a second, until their first survey.

**Test.** `QuorumEvidenceTest.homeThatBothCoReplicasCannotReachLeavesThemReadyAndTheirPartitionsAvailable`. It also breaks the last link, and expects an outage in every node's metrics.

**On processes.** The tester's script showed the bug before the fix. After it, the script passed in 2 of 2 runs, and its control in 1 of 1.
