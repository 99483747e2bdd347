# A node on a full XFS volume cannot start without its audit log

Status: open.

**Found by** an independent tester (a model). After the file was archived, every start exited with "No space left on device".

**Cause, by reading.** XFS reserves blocks to create a file, and `AuditLog.startWriter` makes any failure fatal.

**Test.** `lumen-tests/open-bugs/missing-audit-log-blocks-full-start.py`, expected to fail.
