# A pause and a disk replacement renewed the receive time

Status: fixed.

**Found by** an independent tester of request histories (a model). A home that was paused for 25 s stamped its copies late. A replaced disk
copied from it, and the two formed a quorum whose silent list had 0 of 100 keys.

**Cause, fix and cost** are those of [the duplicate during a join](duplicate-renews-receive-time.md): the copy now takes the earlier time
of its two sources. The paused home keeps its late time, which the earliest time of any quorum hides.

**Tests.** `RepeatedSequenceTest.replacedDiskTakesTheEarlierReceiveTimeOfItsSources`, with either source late; one case fails on the old
code. The tester's script and its control each passed three times.
