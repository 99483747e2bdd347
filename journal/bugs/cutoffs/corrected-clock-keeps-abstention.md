# A home whose clock was ahead at a listing abstained for good, so one lost disk failed the cut-off

Status: fixed.

**Found by** an independent tester (a model), in 3 of 3 runs. One clock was 40 hours ahead when a daily cut-off was listed. The clock and all records were corrected before T.

**Cause.** An abstention was final, and the coordinator lists a cut-off again only once it has failed, which takes two abstentions.

**Fix.** Before T, a home that no longer has a later reading votes again (`LocalCutoffs.tryEndAbstention`). Each live record is then its open answer, as for a home that learns of the cut-off only now.
Listing it again would have cost an epoch, and the vote of any other home that has a later reading by then.

**Test.** `CutoffClockTest.homeVotesAgainOnceItsClockAndItsRecordsAreCorrected`, which failed without the fix. The report's script exits with 0.
