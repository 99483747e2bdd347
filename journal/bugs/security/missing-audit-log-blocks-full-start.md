# A node on a full XFS volume could not start without its audit log

Status: fixed.

**Found by** an independent tester (a model). After the file was archived, every start exited with "No space left on device".

**Cause.** XFS reserves blocks to create a file, and ext4 needs an inode. `AuditLog.startWriter` made any failure fatal.

**Fix.** After `ENOSPC` or `EDQUOT` the node starts. As a running one does, it counts the entries as dropped, and creates the file once there is space. Other errors still fail the start.

**Test.** `EnvironmentIT.auditLogStartsWithoutItsFileOnAFullVolume`, which fails without the fix. It uses ext4 without inodes, because XFS frees blocks in the background. The tester's script exits with 0.
