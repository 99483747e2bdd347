# With two full disks, scans failed through the only ready node

Status: fixed.

**Found by** an independent tester (a model). After writes of new keys had timed out, scans and the feed failed at the same page through the node with space, and completed through the full ones.

**Cause.** A read that includes that node needs a write-back, which both others refuse. Every retry asked all homes, and the local one always answered first.

**Fix.** If a write-back leaves keys unanswered while no quorum has capacity, the next attempt omits a home that held the unsaved version. The other two are a quorum. If they agree, that version was neither acknowledged nor returned.
The attempt after it asks all homes again.

**Test.** `FullDiskCatchUpTest.twoFullHomesAnswerForRecordsThatOnlyTheThirdHolds`, with two and with three full homes, which fails without the fix. The script of the open bug found correct behaviour, and was removed.
