# Leads of the storage and disk testers

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

Independent testers (models) left these leads on 0.2.0. The last rows check each place that creates, renames, syncs or deletes a file. An outcome without a link or a test is from reading the code.

| Lead | Outcome |
|---|---|
| Damage to the last commits passes for a torn tail | [Fixed](../storage/damaged-tail-taken-for-torn.md). |
| A replay exceeds a cgroup's limit, and loads dropped partitions | [Fixed](../storage/restart-exceeds-memory-limit.md); not run under a cgroup. Below feature level 3, it loads a dropped partition until the erasure has retired it. |
| XFS with parent pointers or a project quota refuses every rename | [Handled](../storage/full-xfs-rename-crash.md): `EDQUOT` counts as full, and the pool then deletes the segment. Neither was run. |
| No inode for `clean-stop` or `identity` | Fixed by [the reserve](../storage/no-free-inode-crash.md), and by [a stop that needs no file](../storage/full-xfs-blocks-move.md). |
| Keys with one hash make a page exceed the frame limit | [Fixed](../replication/equal-hash-keys-block-catch-up.md). |
| Values with equal hashes | [Fixed](../replication/equal-value-hashes.md). |
| Chosen sequences cancel in a digest | [Fixed](../replication/equal-hash-keys-lost.md) by the keyed rounds. |
| Overwrites of large values miss P8 | [Fixed](../replication/repair-exceeds-ten-minutes.md): applied bytes end the routine pace, for overwrites too. |
| A copy is estimated from the average record size | Real, but no promise: the change is aborted and names the cause. `StalledChangeTest.removalThatRanOutOfMemoryIsRefusedUntilTheLimitIsRaised` covers it. |
| A snapshot with memory keeps its run ID | See [its file](../restart/memory-snapshot-keeps-run-id.md). |
| A sparse move loses the preallocation | [Fixed](../storage/sparse-move-loses-preallocation.md). |
| `statx` is blocked in one start only | [Fixed](../storage/stat-error-destroys-segment.md). |
| A replacement exits while the old node is in a crash loop | No bug. It exits only while that node answers and is not `DOWN`, and says to stop it. |
| Each restart begins the erasure again | Real, but within the promise, which counts 10 minutes from a home's return. Retirement is durable; only the waiting and the zeroing are repeated. |
| Without `identity`, a value imitates a commit | [Fixed](../storage/value-imitates-commit.md). |
| Creating the directory, `fingerprint` and the first segments | Any error refuses the start, and names the path. With segments, a full disk does not. |
| Creating the reserve | A lack of space is ignored, and the next allocation retries. |
| Replacing `identity` | Atomic, with the reserve. If that is not enough, the node stops with the old file, before any evidence of damage is removed. |
| Writing and removing `clean-stop` | Needs no space. An I/O error fails the stop or the start. |
| Allocating a segment | Full: `DISK_FULL`, and a retry every 250 ms. The temporary file is deleted. |
| Recycling a segment | Full: the reserve, and then a deletion. |
| Allocating a deleted, unwritten segment again | Any error stops the node, a full disk too, because the log has a gap. |
| Deleting, zeroing, writing and syncing a segment, and syncing the directory | Any error stops the log. No failed fsync is retried, and its commit is never acknowledged. |

## Leads on the fixes

| Lead | Outcome |
|---|---|
| A full node reports "waiting for disk space" while it skips records | [Fixed](../replication/full-disk-blocks-catch-up.md#beside-a-home-that-is-down). |
| That catch-up fetches each skipped value twice, and could outlast the eviction delay | The transfer is real and unchanged. A member is evicted only while it is `DOWN` or `SLOW`, not for a long catch-up. |
| With the third home down, reads of keys that a full home lacks fail, as do scans | Reproduced for reads. P4 requires the write-back that does not fit. The manual now says so. |
| `recover` prints "No partition needs recovery now." after a recovery | No bug: it describes the state at the command's end. |
| `recover` through a 0.2.0 replacement exits with 0 and recovers nothing | Reproduced with both seeds, and both pass if the command starts 30 s after the nodes instead of 8 s. The answering node has [the false success of 0.2.0](../recovery/recover-reports-false-success.md) before the lost homes are `DOWN`. The changelog says to upgrade it first. |
| Reflink copies on XFS; btrfs | [Fixed](../storage/reflink-copy-crash-loop.md), and tested on both. |
| Erasure on a full disk | `LogEraserTest` covers it. [One case](../erasure/full-node-keeps-deleted-value.md) is a known issue. |
| A downgrade to 0.2.0 with a clean stop in a segment | 0.2.0 takes the block for unused space, and the stop for a crash. `CleanStopMarker` ignores the block after two further commits. |
| A lower `memory-limit` on a full disk | It can only reduce the commit buffer, and so the reserve. |
| Inactive homes during a ring change | A stored vote count covers all partitions of one run, and the copy of a ring change ignores it. |
| A recovery with an unlogged drop on a full disk, under load, or beside a hung disk with a later ring; the joiner's exemption from the startup check | Not examined. The testers had no symptom, only no time. |
