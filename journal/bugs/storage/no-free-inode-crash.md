# A volume without a free inode stopped the node

Status: fixed.

**Found by** an independent storage tester (a model). The node exited when it needed a segment, and at every start.

**Cause.** ENOSPC from creating the file was a plain `StorageException`.

**Fix.** It is a `DiskFullException`, and the remedy of `DISK_FULL` names inodes. Small files use the reserve of [the XFS
fix](full-xfs-rename-crash.md).

**Test.** `EnvironmentIT.lackOfInodesIsAFullDisk`. It failed on 0beeb8a, and passes now. The tester's script and its control each
exited 0 in 3 of 3 runs.
