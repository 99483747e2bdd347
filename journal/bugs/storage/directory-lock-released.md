# A start released the lock on its data directory

Status: fixed.

**Found by** an independent disk tester (a model). On ext4 with 128-byte inodes a second process opened a running node's
directory, and the first gave up its disk ID.

**Cause.** Reading the inode generation opens and closes `fingerprint`, and closing any descriptor ends a POSIX lock.

**Fix.** The generation is read once, before the lock is taken. Nothing else opens that file.

**Test.** `EnvironmentIT.holdsTheLockOnAFileSystemWithoutBirthTimes`. It failed on 0beeb8a, and passes now. The tester's script
and its control each exited 0 in 3 of 3 runs.
