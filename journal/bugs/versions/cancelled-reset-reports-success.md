# A cancelled reset was answered OK

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent core tester (a model). A key's first write, 9000, timed out on home A. A was partitioned again during
`METER.RESET key 0:none`, which got `OK`. Sequence 1 was saved, and 9000 replaced it when the partition healed. No release has seals, so none is affected.

**Cause.** Paxos chose only `CANCEL`, and each proposer moved the highest record of its own quorum. A stored `1:9000`. B adopted the decision, found no
reading, and wrote the marker `1:none`, which every caller takes for a completed reset.

**Fix.** The frame that proposes `CANCEL` carries the record, and a home with no sequence of that generation stores it, as repair would, before it accepts.
A proposer that adopts the decision therefore finds a record to move, and only a reset writes a marker.

| Rejected, by argument | Why |
|---|---|
| Telling the caller that the reset was cancelled | Its retry reads `1:none`, and gets `OK`. |
| The record in the stored proposal | All seals are one metadata value, which would reach 16 MiB and be rewritten at each vote. |
| A marker two generations higher | It erases writes that were saved on top of A's record meanwhile. |

**Places checked.** The three callers of `KeyVersion.isResetSince`. Proposers can still move different readings, but none below the one that the caller read, so none shows a reset.

**Cost.** Such a home refuses reads of the key until the moved record arrives, and does not accept if it has no capacity for the record.

**Test.** `ResetSealTest.cancelledResetOfAKeyWithoutAReadingIsNotSaved`, which fails with the mutation `CANCEL_WITHOUT_RECORD`. The tester's script lost 9 of 100 keys
in one run before the fix. With it, the script and its control passed 3 of 3 runs each.
