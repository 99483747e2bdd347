# A reserve that was created on a full disk stayed empty

Status: fixed.

**Found by** an independent tester of the storage and backup fixes (a model). A later stop on a full XFS failed, although space
had been free in between.

**Cause.** `SpaceReserve.refill` checked only that the file existed.

**Fix.** It checks the size.

**Test.** `FileDiskTest.refillsAReserveThatAFullDiskLeftEmpty`. It failed before the change, and passes now.

**Not confirmed on processes.** This file first claimed 3 of 3 passes of the tester's script, before those runs had ended. Their
results and the script were lost unread.
