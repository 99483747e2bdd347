# With `data=journal`, a scrub verified the page cache

Status: fixed.

**Found by** an independent tester (a model), by reading.

**Cause.** With that option, or fscrypt, ext4 accepts `O_DIRECT` and silently uses its cache. A scrub then missed damage of the disk.

**Fix.** `DirectoryFiles` drops a file's clean pages (`POSIX_FADV_DONTNEED`) before each direct read. Pages that the journal has not yet written to their place stay, and a later pass reads those.

**Cost.** Three system calls for each read of 16 KiB to 4 MiB, in a start or a scrub.

**Test.** `EnvironmentIT.readsTheDiskOnExt4WithJournaledData` changes a loop device's image under a cached file, and fails without the fix. fscrypt was not run.
