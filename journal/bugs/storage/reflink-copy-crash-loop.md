# A node on a reflink copy exited once XFS was full

Status: fixed.

**Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs. A commit failed with `ENOSPC`, also after a restart. 0.2.0 does the same.

**Cause.** An overwrite of a shared extent needs new blocks, and `posix_fallocate` does not unshare.

**Fix.** A start finds shared extents with `FS_IOC_FIEMAP`, and writes each such segment with its own content. A copy for which the space is lacking
[refuses to start](sparse-copy-crash-loop.md), like a sparse one. The original of a reflink copy is unshared too, as far as the space allows.

**Rejected.** `FALLOC_FL_UNSHARE_RANGE`: btrfs does not implement it. Treating the failed commit as a full disk: such a node could neither clean nor store a ring.

**Cost.** One `ioctl` for each segment at a start. The first start after a reflink copy or a snapshot reads and writes the whole log.

**What remains.** Extents that become shared while the node runs, or that an original has no space to unshare, can [still block a commit](reflink-original-crash-loop.md) on a full volume.

**Test.** `EnvironmentIT.reflinkCopyStartsOnlyOnceItsExtentsAreUnshared`, on XFS and btrfs, fails without the fix. The process test and its control each passed 3 of 3 runs.
