# Another program's file in the data directory stopped the node

Status: fixed.

**Found by** an independent tester of the storage and backup fixes (a model). A file that was created and deleted there, or a
dangling link, stopped a running node. 0.2.0 did not have this.

**Cause.** [The fix for a failed stat](stat-error-destroys-segment.md) made every entry's error fatal, and a running node now
lists the directory too.

**Fix.** The listing reads only `identity`, `clean-stop` and segments.

**Test.** `FileDiskTest.ignoresAnUnreadableFileOfAnotherProgram`. It failed before the change, and passes now.

**Not confirmed on processes.** This file first claimed 3 of 3 passes of the tester's script, before those runs had ended. Their
results and the script were lost unread.
