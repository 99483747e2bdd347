# A node did not start on a file system without fallocate

Status: fixed.

**Found by** an independent tester of the storage fixes (a model), for a moved directory on ext3: `posix_fallocate failed: errno=9`. It was a regression of
[the allocation of holes](sparse-move-loses-preallocation.md), and affected every restart there. 0.2.0 starts.

**Cause.** glibc emulates the call by reading and writing a byte of each block, and the descriptor was write-only. A new file has nothing to read, so only existing segments failed.

**Fix.** An existing segment gets the plain `fallocate`. If that fails and the file has holes, it is [rewritten like a reflink copy](reflink-copy-crash-loop.md).

**Rejected.** A readable descriptor: every start would make up to two system calls for each block of the log, through the page cache.

**Test.** `EnvironmentIT.sparseCopyStartsOnAFileSystemWithoutFallocate` fails without the fix. The tester's script and its control each passed 3 of 3 runs.
