# A node on a reflink copy exits once XFS is full

**Open; no fix was tried. Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs. A commit fails with `ENOSPC`, also after a restart. 0.2.0 does the same.

**Cause, by the tester's reading.** `posix_fallocate` does not unshare extents; `FALLOC_FL_UNSHARE_RANGE` would.

The same call now fails the start of a moved directory on ext3, which is not a supported file system.

**Test.** `storage/reflink-copy-crash-loop`, expected to fail.
