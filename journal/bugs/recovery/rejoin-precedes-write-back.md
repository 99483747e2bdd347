# A returning directory can vote before it has written its records back

Status: fixed.

Seeds 90001 to 92000 ran at 323352f1, in 8,846 CPU-seconds. Two failed.

**Seed 90570 (V4).** A directory that had missed a recovery joined and voted within 0.3 s, across two power cuts, while its write-back of other homes' partitions was still pending. The manual says that it writes back first,
but nothing made the join wait; the write-back was only usually faster. The partitions stayed marked and were not dropped, so the records arrived later.

**Fix.** A node does not ask to join: a proposer sees it in gossip, and sends `CHECK_COPY`. So `CopyChecker` now withholds its OK while the write-back is pending, and the status shows that reason.
A recovery skips that check, so no recovery waits for a write-back.

The plain rule "wait until nothing is pending" had two gaps. `MissedRecoveryTest` has a test for each, which fails without its part of the fix.

| Gap | Rule |
|---|---|
| A node marks partitions only when it adopts the ring. A copied directory that had not fetched it passed the check with nothing marked, unless the recovery was forced. | A node with records passes only once it has the proposer's epoch. |
| Homes with full disks refuse the records, and the join may be what gives them space. The node then stayed outside for ever. | A range with a refused record does not delay the join. It stays marked, is not dropped, and is retried. |

The join still waits while a marked partition has no voting quorum that the node reaches. That ends with the outage, or with `recover`, which admits the node.
The cost: a returning directory that replaces a lost member restores the third copy one write-back later.

**Seed 91015 (C4)** was a gap of the checker. The key belongs to the life-cycle client, whose writes `CutoffChecker.hasFailedByConflict` did not know. Version 34:2 had one value on a home 5 s before the cut-off's time, and another on a second home 3 s after it.
Both writes had timed out, so the manual allows the failure. The undecided candidate was the saved version 34:1, because a conflict entry also stands for the lower versions of its key.
