# A sparse copy whose holes did not fit voted, and then exited at every start

Status: fixed.

**Found by** an independent storage tester (a model), as a gap of [an earlier fix](sparse-move-loses-preallocation.md). An overwrite reached a hole, and its commit failed with ENOSPC.

**Cause.** The start ignored a failed allocation.

**Fix.** A copied directory refuses to start and names the missing bytes, before it changes its identity or removes the clean stop. So `--moved` works once there is space.
A failed allocation counts only if `statx` shows missing blocks, because a full XFS may also refuse a file without holes.

**Rejected.** Deleting unallocated segments: the remaining ones might not hold the cleaning reserve. Refusing a directory that is no copy: on a compressing file system, a full node could not restart.

**Test.** `EnvironmentIT.sparseCopyStartsOnlyOnceItsHolesAreAllocated`, on a real XFS. The tester's script awaits a vote, so it now ends at the refusal.
