# Below feature level 3, a restart undid a drop and erased writes after a recovery

Status: superseded by [returning-directories](../../decisions/returning-directories.md).

**Found by:** a developer (a model), as the cost of [logging drops only from level 3 on](reupgrade-replays-old-drop.md).

**Symptom**, in the simulator. As in [the original bug](restart-restores-dropped-partition.md): a restart loaded dropped reset markers, which outranked the readings saved after `recover`.

**Cause.** A dropped record is harmless while the homes have it or a higher one. Only a recovery ends that, and the log still had the record.

**Fix.** In a recovery epoch, a node with an unlogged drop is no source, and completes no copy, until its log has retired those records (`NodeContext.tryPrepareForRecovery`).
It cleans at full speed meanwhile. Nothing new is stored, so a rollback to 0.2.0 and a further upgrade read the same records.

| Rejected | Why |
|---|---|
| Log the drop when the partition is regained | A rollback during that copy repeats the regression. |
| Let the replay skip a drop that a commit of 0.2.0 follows | Commits do not name their release. |

**Cost.** Such a recovery waits for at most one rewrite of that node's log. This applies only below level 3, and only until the drop's erasure has retired the records anyway.
A drop by a node that still runs 0.2.0 is out of reach.

**Test.** `DropLoggingTest.restartAfterARecoveryDoesNotUndoAnUnloggedDrop`, with the steps of the former expected failure. Not run on processes.
