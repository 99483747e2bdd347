# After a rollback, the next upgrade replayed an old drop

Status: superseded by [version-fence](../../decisions/version-fence.md).

**Found by:** an independent tester of the storage and membership fixes (a model). It was a regression of [durable drops](restart-restores-dropped-partition.md), and was never released.

**Symptom.** At feature level 2, an upgraded node dropped half of its partitions, and regained them under 0.2.0. Upgraded again, it voted with 10,000 of
20,000 records. With one other home full and one stopped, 2,903 saved keys read as absent.

**Cause.** Release 0.2.0 ignores `dropped-partitions` and loads the dropped records. Its copy finds them equal, and does not log them again. The next replay dropped their only log entries.

**Fix.** A drop is logged only once the ring has feature level 3. The disk records that level no later than the ring, and 0.2.0 then refuses the directory.
The earlier drops of the run are logged when the level rises, unless the node has regained the partition. Records that a restart has loaded are dropped again.

Skipping a drop that a commit of 0.2.0 follows was not tried: commits do not name their release, and the replay would have to read ahead.

**Cost.** A partition that was dropped and regained in a recovery, both before the level rises, could come back at a restart. That was [fixed separately](unlogged-drop-erases-later-write.md).

**Checked.** The other new keys of that fix, `last-delete` and `covered-deletes`, only start erasures, and remove no live record.

**Test.** `DropLoggingTest` fails without the fix.
The tester's script and its control each read all keys in 3 of 3 runs.
