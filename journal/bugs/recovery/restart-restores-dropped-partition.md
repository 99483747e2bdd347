# A restart restored a dropped partition, and undid writes after a recovery

Status: fixed.

**Found by:** a developer (a model), by reading the code for [returning-disk-undoes-later-writes.md](returning-disk-undoes-later-writes.md).

**Symptom**, in the simulator. Keys were reset, and a join moved them away from a node. Their three homes were then lost, and `recover` made that
node their home again. Sequence 500 was saved in generation 0. After a restart of the node, the keys read sequence 100 of generation 1.

**Cause.** A drop changed only the table. Until cleaning had retired the records, a replay loaded them again, and the higher generation won.

**Fix.** A commit's metadata names the partitions that it drops, with the offset in its records, and the replay drops them there.
The log is retired in order, so the drop outlives the records. Release 0.2.0 ignores the key, so it is [written only from feature level 3 on](reupgrade-replays-old-drop.md).

Letting the later log record always win was rejected: a key whose new write this node had missed would still come back.

**Checked.** `PartitionDropper` is the only caller. A drop is never durable before the ring that caused it. Drops that 0.2.0 made are not in the log.

**Cost.** About 2 KiB of metadata for a drop, which cleaning repeats once in each pass. A restart no longer restores dropped records for a later `recover` by chance.

**Tests.** `MissedRecoveryTest.restartDoesNotRestorePartitionsThatWereDroppedBeforeRecovery` and `CapacityTest.replayDropsOnlyTheRecordsThatPrecedeTheDrop`
fail without the fix. The bug was not reproduced on processes.
