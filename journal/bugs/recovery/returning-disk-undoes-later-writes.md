# A disk that missed a recovery replaced later writes

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

**Found by:** two independent testers (models), of the core and of the operator's tools.

**Symptom.** A key was reset and written on two homes, which then went down. After `recover`, sequence 500 was saved in generation 0.
One of the two machines returned and rejoined by itself, and the key read its old sequence of generation 1 again.

**Cause.** A recovery can lower a key's version, but disks from before it could still join, and a joiner keeps its own records.

**Fix.** The final epoch of every recovery is recorded in the ring. A disk with records does not adopt a ring that has recovered since its
stored ring, unless it, or the member that it is a copy of, is still a member. It stops voting and exits with code 3. It drops nothing, and its
stored ring stays, so each later start is refused too. A recovery also turns evicted members into lost ones, and a lost member is no
candidate for a join. That rule covers the disks that 0.2.0 gave up.

The record is a forced epoch that skips no epoch. A new field would need a feature level, which cannot rise while a member is dead.

Dropping the records and rejoining was rejected: the directory may hold the only copy of what the recovery lost.

**Cost.** After a recovery, the operator must empty the directory of each node that was given up or evicted.

**Tests.** `MissedRecoveryTest`: ordinary and forced recoveries, lost and evicted disks, and copies of each.

**Not covered**, by reading:
- If a node of 0.2.0 ends the recovery, evicted disks and copied directories are not refused. [A test](../../decisions/expected-failures.md#a-recovery-that-020-ends) now shows it for an evicted disk.
- Dropping a partition is not durable until the log is cleaned. A member that dropped one shortly before a recovery, becomes its home again,
  and restarts before that cleaning, gets its old records back. Fixed since: [restart-restores-dropped-partition.md](restart-restores-dropped-partition.md).

**On processes.** Both testers' scripts exited with 0, once each, as did one control. One script's HTTP reset was changed to `lumen reset`,
because the short form is now refused.
