# A node exited on a full btrfs after a snapshot was deleted

Status: fixed.

**The exit is fixed. Found by** an independent tester of the storage fixes (a model), in 3 of 3 runs, with a passing control.
A node that [waited for space](reflink-original-crash-loop.md) exited with `ENOSPC` once the snapshot was deleted, as its warning advised, and again after each restart.
A snapshot that was deleted before the volume filled had the same effect. No acknowledged write was lost.

**Cause.** `FileDisk` retried a write only if FIEMAP reported shared extents. After the deletion it reports none, but btrfs still copies each block on its first write.
The test confirms this behaviour; the kernel was not traced. The check also raced with the deletion of a reflink copy.

**Fix.** Every direct overwrite that fails with `ENOSPC` or `EDQUOT` is retried. The warning advises freeing space, and the advice for `DISK_STALLED` names free space too. A failed fsync still stops the node.

**Cost.** Any other cause of that error, such as an exhausted thin pool, now also blocks the writes instead of stopping the node.

**What remains.** The writes are blocked until there is space, which is a known issue. A start cannot detect these extents, so it does not rewrite them.

The tester also saw that a blocked node writes no `clean-stop` on SIGTERM, so `--moved` refuses its directory. That is the rule for every commit that has been in flight for 1 s:
a stop must not wait for a hung disk. It is unchanged, and the manual now states it.

**Test.** `EnvironmentIT.commitAfterADeletedSnapshotWaitsForSpace` fails without the fix. With it, no node exited in the tester's script: three runs, the variant with an early deletion, and the control.
