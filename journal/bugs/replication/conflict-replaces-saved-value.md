# After a partition, a write that got CONFLICT replaced the saved value

Status: superseded by [majority-value](../../decisions/majority-value.md) from feature level 4 on.

**Found by** an independent check of 0.1.0, and reproduced on processes by a reviewer (both models). One home missed 200 saved keys. Their
sequences were written again with other values and got `CONFLICT`; after repair, 89 keys had the rejected value.

**Cause.** The home that lacked the first value stored the second, and repair and reads chose by hash.

**Fix.** `Records.compareCopies` orders homes' copies of one sequence by the earlier receive time, and then by hash. The store, admission,
fetch replies and reads use it. A client's record never replaces an equal sequence. Log recovery lets the later record win a tie, since
the hash would bring back the rejected value.

**What remains.** If a home lacks the first value, the hash still decides within one second, and a slow clock or an import's earlier time
can favour the second value. A value that timed out beats a later saved one of its sequence. No exact rule exists for writes of one round:
if A is lost, and B holds x and C holds y, "x was saved on A and B" and "y was saved on A and C" look the same. The manual says so.
Ring changes have [an exact fix](conflict-applied-during-join.md).

**Cost.** No format changes. The order needs [feature level 3](mixed-conflict-never-converges.md).

**Tests.** `RepeatedSequenceTest.earlierValueWinsInRepairAndReadsAndAfterARestart`, which fails on the old code, and the model of
`StoredLifeCycleTest`, with crashes and cleaning. The reviewer's script and its control each passed three times.
