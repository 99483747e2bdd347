# A rename on a full XFS stopped the node at every start

Status: fixed.

**Found by** an independent storage tester (a model). With 54 segments on a full volume, the first recycling failed with ENOSPC,
and so did each restart.

**Cause.** XFS adds the new directory entry before it removes the old one. Only a failed allocation counted as a full disk.

**Fix.** `SpaceReserve` keeps a 512 KiB file with a name as long as a segment's, and deletes it when a rename or a small file gets
ENOSPC or EDQUOT. If that is not enough, the pool deletes the retired segment instead. The JDK gives no errno, so the message is
compared with `strerror`.

**Places checked.** Each call of `FileDisk` that creates or renames: segments, `identity` and `clean-stop`.

**Test.** `EnvironmentIT.fullXfsVolumeRenamesASegment`, with 1 to 99 entries. It failed on 0beeb8a, and passes now. The tester's
script and its control each exited 0 in 3 of 3 runs.
