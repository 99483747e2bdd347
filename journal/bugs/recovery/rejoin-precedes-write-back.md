# A returning directory can vote before it has written its records back

Status: open.

Seeds 90001 to 92000 ran at 323352f1, in 8,846 CPU-seconds. Two failed.

**Seed 90570 (V4).** A directory that had missed a recovery joined and voted within 0.3 s, across two power cuts, while its write-back of other homes' partitions was still pending. The manual says that it writes back first,
but nothing makes the join wait; the write-back is only usually faster. The partitions stay marked and are not dropped, so the records arrive later.

**Remedy, not built.** Let a node that is outside the ring ask to join only once `RecordWriteBack` has nothing pending. Check first that no recovery needs that join to give the write-back its quorum.

**Test.** `MissedRecoveryTest.directoryRejoinsBeforeItHasWrittenBack`, expected to fail. It also shows that the records are merged afterwards.

**Seed 91015 (C4)** is probably a gap of the checker. A cut-off failed explicitly over two values of one version, which had both timed out around its time. The manual allows that for values on both sides of the time.
The key belongs to the life-cycle client, whose writes `CutoffChecker.hasFailedByConflict` does not know. The values' times at the homes were not inspected.
