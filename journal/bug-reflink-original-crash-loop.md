# The original of a reflink copy exits once XFS is full

**Open; no fix was tried. Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs, with a passing control. 0.2.0 was not tested.
After `cp -a` of a running node's directory, the volume was filled. A commit of overwrites failed with `ENOSPC`, and the node exited, also after a restart.

**Cause.** An overwrite of a shared extent needs new blocks. [Only a start unshares extents](bug-reflink-copy-crash-loop.md), and only as far as the space allows:
`LogRecovery.prepareForAppending` ignores the missing bytes that `Disk.allocateHoles` returns.

**Why overwrites cannot be guaranteed.** Another process can share the extents of a volume that is already full. No block is then writable, and deleting a segment frees none.

**Rejected, by reasoning.** Refusing the start of an original, like that of a copy. It gives a better message, but the node is down either way,
and a full node on a compressing file system [could not restart](bug-sparse-copy-crash-loop.md).

**The fix to try.**

1. Let the scrubber call `Libc.countSharedBytes`, and rewrite shared segments while there is space. The rewrite must exclude commits into that segment and its reuse,
   or it overwrites a saved commit with old bytes. This shortens the exposure to one scrub period, and does not remove it.
2. Return shared bytes separately from holes, and name them in the error of a failed commit.

**Test.** `EnvironmentIT.reflinkCopyOfARunningNodeFailsItsOverwritesOnAFullVolume`, expected to fail, on a real XFS. It overwrites segments through `FileDisk`, without a node process.
The overwrite fails after the copy, and again after a start. After a start with free space, it succeeds on a full volume.
