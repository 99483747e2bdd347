# A node whose join was aborted kept deleted values

Status: fixed.

**Found by:** an independent tester of the core (a model).

**Symptom.** Keys were saved during a join, which was then aborted. 620 s after their deletion, the joiner's files still had the values.

**Cause.** A node outside the ring kept its records, and no delete reaches it.

**Fix.** After 3 minutes outside the ring, a node drops partitions by the members' rule: once a quorum of their homes has just answered.

**Cost.** A node that joins later, such as one that was evicted as `SLOW`, copies all its records again.

**Tests.** `AbortedJoinerTest`.

**Not covered**, by reading. A node that waits to replace the member of its name keeps its records, which may be one of only two copies. A node that was
restarted outside the ring cannot commit until its disk is verified, so it may not erase its files before it joins.
Fixed since: [outside-node-keeps-deleted-value.md](outside-node-keeps-deleted-value.md).

**On processes.** The tester's script exited with 0, once: the values were gone 344 s after the deletes.
