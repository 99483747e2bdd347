# An old reading that is sent again undoes a reset

Status: fixed by [versions](../../decisions/versions.md).

**Open for writers outside Lumen.** **Found** in a review of the manual (by a model). The old meter's 9000 is sent again after the reset, replaces the
new meter's 1, and blocks it.

**Cause.** A write has no generation, so it takes the current one.

| Trigger | State |
|---|---|
| The queue, retries and hedges of the Java client, or of a node's router for RESP and HTTP | Fixed here. `Restamper` ends a write as `TIMEOUT` if the reset time is between 0.5 s after the call began and now. |
| An import's retry of a plain row | Fixed here. The retry has the time of its first attempt as its timestamp, and is superseded by a later reset. |
| An export, also of 0.1.0 | Its rows enter no generation that began after them. |
| A Kafka replay | [Fixed](../kafka/sink-drops-newer-reading-of-reset-key.md) by its timestamp. |
| A RESP or HTTP delete | [Fixed](resent-delete-blocks-new-meter.md): it names its generation. |
| A paused node's socket | See [its entry](paused-write-undoes-reset.md). |
| An application, library or proxy that resends, or a second import of a plain file | Open |

**No fix exists for the last row.** Take two histories with the same reset and the same write of sequence 1. In one, the old meter's request for 9000
arrives again. In the other, the new meter sends 9000 with the same value, which must be saved, because sequences may jump. The nodes receive the same
bytes at the same times. Remembering the erased version would refuse the second history, would miss the old meter's 8999, and would break a reset
that is followed by a corrected replay. Only a generation in every write separates them, and meters do not know it.

The argument holds for each narrower rule, because each has a legitimate history with the same bytes:

| Rule | Legitimate history that it breaks |
|---|---|
| Refuse an exact repeat of the replaced version | An operator resets the wrong key, and writes its reading back. So does [the remedy for a conflict](../../../docs/operations/backup.md#conflicts-of-reset-keys). The rule would also keep a hash of a value whose erasure is promised. |
| Refuse sequences near the replaced one | A meter at 100 sends a wrong 110, and is reset. It continues with 101. |
| Let a lower sequence replace a suspected repeat | The new meter jumps to 9000, and its 2 arrives late. A confirmed reading would be lost, against P3. |
| Refuse only for a time after the reset | The first two histories happen within that time, and a resend can come after it. |

**Rejected.** `SUPERSEDED` for a pending write: it is an acknowledgement, so a wrong clock would lose a new meter's reading. With `TIMEOUT`, and a window
that ends now, a wrong clock fails only the slow writes of one instant. A threshold of 0.1 s failed
`ResetSealTest.concurrentResetsWritesAndReadsOfOneKeyAllSucceed`, whose writes wait up to 260 ms among concurrent resets. The threshold has since been [deleted](pending-write-undoes-reset.md).

**Cost.** A new meter's write that has stalled since before the reset gets `TIMEOUT` too. If the importing machine's clock is behind, a retried row
of a key that was reset within that difference is superseded.

**Tests.** `LifeCycleTest.writeThatIsRetriedAcrossAResetDoesNotUndoIt` on three paths, which fails with the mutation `RESTAMP_PENDING_WRITE`, and
`LifeCycleIT.retryOfAnImportedRowDoesNotUndoAReset`. `history/resent-reading-undoes-reset` is expected to fail.
