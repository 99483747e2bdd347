# Beside a dead home, a full disk failed reads while every partition counted as available

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Found by** an independent tester of the operator's tools (a model). A home with a volume of 200 MiB had missed 24,000 of 40,000 keys, and another died.
`export` and 22 of 40 reads failed, but the status counted no unavailable partition.

**Cause.** A read writes its record back to a quorum, and the recovery reserve holds only a part of what the home missed. `ClusterHealth` counted that home, whatever it refused.

**Fix of the status.** A disk that has refused a write-back or a catch-up gossips `RECOVERY_RESERVE_FULL` until it has room for new keys. A partition is unavailable if a home
does not vote and the remaining quorum needs such a node. Release 0.2.0 ignores the bit. The full node was already not ready, and `check-stop` already
[refused to depend on it](../check-stop/check-stop-ignores-full-home.md). The healthy node stays ready, and `CLUSTER INFO` and `DBSIZE` still ask only for a quorum:
the keys that both homes hold are served, and a load balancer or Redis client would give those up too.

**Open: the reads.** The one reachable copy may be a timed-out write that no other home has. If a read returned it, a later read from the other two would return an older
version. So the full home must durably store something for each key, or abstain on keys that it must then remember; neither has a bound.

**Limits.** The problem appears with the first refusal, so an idle cluster counts as degraded until a read fails. It describes the node, and so covers all its partitions.

**Test.** `FullDiskCatchUpTest.partitionsAreUnavailableWhileAFullHomeRefusesWriteBacksBesideAStoppedHome`, which fails without the fix.
The script counted 16,384 unavailable partitions, and its control none, in 3 of 3 runs each.

## Examined again

No change was made or tried. Two designs remain, each with a new kind of vote:

| Design | Obstacle |
|---|---|
| The full home durably marks the *partition* as lacking records of the other home. That takes 2 KiB, so it has a bound. | Until the third home has copied from the second, the first and the third are no quorum for that partition. One read could so make it unavailable in a later single failure. |
| Store the version as a conflict marker, without its value | A write-back spreads a marker, and two markers outvote the one real value. |
