# Only releases from 0.4.0 on run beside this one

Status: current.

**Problem.** About 60 checks of the feature level served running nodes and clients of 0.3.0: a second conflict rule, `UNDECIDED` for generations, and refusals in the client, the sink and the commands. The fix for two values of one version would have needed three rules.

**Decision.** Protocol 3 is refused, and every release with protocol 4 supports level 4. So the formats and rules of level 4 apply in a ring of any level, and a node records level 4 on its disk at once. That deleted about 700 lines, net.

A ring that is stored below level 4 still rises only when all members run. Until then, a node or client of 0.4.0 would apply the rules of 0.3.0 in it. The handshake therefore refuses 0.4.0 while that process's ring, or the one that it would fetch, is below level 4.

| Not chosen | Why |
|---|---|
| Decode an old ring as level 4 | The conversion of directories and the suspect records depend on the stored level. |
| Require level 5 of every peer while the *own* ring is below 4 | A node that is upgraded just before its 0.4.0 peers reach level 4 could never fetch that ring. |

**Kept.** The checks that open old data (`SuspectRecords`, `PartitionDropper`, `DeferredErasure`), and the coordinator's handling of `UNDECIDED`, which a sealed home of 0.4.0 sends.

**Tests.** `ProtocolVersionTest`, `FeatureLevelTest`, `FormatFixtureTest`, `BackupIT`, `RollingUpgradeIT` and `scripts/test-upgrade`. The simulator's upgrade seeds roll from level 4, or make a full stop from level 3.
