# An import dropped a reset key's row after a late lower sequence

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent core tester (a model). While 5,000 reset keys were imported at sequence 100, a collector resent sequence 50 of 1,000 of them.
602 and 405 keys stayed at 50, and the import exited with 0. The cause is in no release.

**Cause.** `RestorePlan` could not tell a generation that an import had started from a later reset by an administrator, so it took the row for the old meter's.

**Fix.** [The stored reset time](../kafka/sink-drops-newer-reading-of-reset-key.md) identifies a reset, and both of the tester's scripts passed once on 7e6fdf7.
A reset by 0.2.0 has no time, though: with such rows, 101 keys stayed at 50 on that commit. The import now gives it a time on 1970-01-01, computed from the row's
generation and 20 bits of its cluster ID. That replaces the estimate from the row's receive time.

| Rejected, by argument | Why |
|---|---|
| The row's receive time as the reset time | [The sink drops its backlog](../kafka/cancelled-reset-drops-kafka-backlog.md). |
| Equal generations without times count as the same reset | Each restore by 0.2.0 into a new cluster restarts the count, so an old export would undo a later reset. |

**Cost.** Later exports show that time. The sink supersedes a record of such a key whose timestamp is even earlier, such as 0.

**Remains.** By reading, a stored generation that 0.2.0 started has no identifier, so no row shows its reset. That is [the open case](newest-export-is-superseded.md) of another entry.

**Tests.** `LifeCycleIT.rowsWithoutAResetTimeReplaceALateReadingAndAdmitABacklog` failed on 840b102. `ResetSealTest.cancelledRestoreDropsNeitherItsRowNorABacklog`
has the race, which 7e6fdf7 fixed. The concurrent script, its control, and its variant with rows of 0.2.0 passed 3 of 3 runs each.
