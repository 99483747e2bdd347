# The original of a reflink copy exited once XFS was full

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**The exit is fixed; the blocked writes are open. Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs, with a passing control. 0.2.0 was not tested.
After `cp -a` of a running node's directory, the volume was filled. A commit of overwrites failed with `ENOSPC`, and the node exited, also after a restart.

**Cause.** An overwrite of a shared extent needs new blocks. [Only a start unshares extents](reflink-copy-crash-loop.md), and only as far as the space allows.
Every failed commit stopped the node.

**Fix.** If a direct write lacks space, [whatever its extents](deleted-snapshot-stops-blocked-node.md), `FileDisk` logs the file and the remedy, and repeats the whole commit or zeroing every 250 ms.
The commit stays in flight, so nothing in it is acknowledged. It has blocks of its own, so a partial attempt touches no earlier commit, and a crash leaves a torn tail.
A failed fsync, and every other error, still stops the node.

**Cost.** Until there is space, the node has a hung disk: it reports `DISK_STALLED`, and its peers treat it as any such node. Nothing changes for a write that succeeds.

**What remains.** Overwrites cannot be guaranteed. Another process can share the extents of a volume that is already full. No block is then writable, and deleting a segment frees none.
By reading, a start that must itself overwrite a shared block still fails.

**Rejected, by reasoning.**

- Unsharing segments while the node runs. It rewrites saved commits beside new ones, and helps only while there is space, in which a node under load soon overwrites its log anyway.
- Refusing the start of an original, like that of a copy. A full node on a compressing file system [could not restart](sparse-copy-crash-loop.md).

**Tests.** `EnvironmentIT.commitIntoSharedExtentsWaitsForSpace`, on XFS and btrfs, fails without the fix.
`EnvironmentIT.reflinkCopyOfARunningNodeFailsItsOverwritesOnAFullVolume` is the expected failure for what remains.

**On processes.** Three nodes shared one XFS, which was filled after a reflink copy of their directories. Without the fix, all exited at the next write. With it, in 3 of 3 runs,
none exited, the writes failed, a read succeeded after 40 s, and one node stopped on SIGTERM and started again. Writes resumed once the copy was deleted.
After SIGKILL of all nodes, an export had all 2,000 keys, and only the last acknowledged sequences. The control passed.

**An unshared reserve, by reasoning.** An unlinked file would escape a reflink copy. But the copy pins every block of the log, and the log must rewrite all live records to be cleaned or erased.
So the reserve would have to be as large as the log, on every node, and another process could take it once it is freed. It was not tried.
