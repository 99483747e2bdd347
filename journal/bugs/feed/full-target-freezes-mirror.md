# A full second site gets no more overwrites or deletes

Status: fixed.

**Found by** an independent tester (a model). After the target refused new keys, it got few or none of the overwrites and deletes that it accepted directly. A second tester reported it as `full-target-stops-mirror`.

**Cause.** `MirrorWriter.processRecords` retries a page's refused records without limit, and `FeedFollower.followRound` processes no later page of that range.

**Fix.** Once a retry stores none of a page's refused records, the follower reads on, but keeps the stored cursor and the lag at that page. It then reads one more round, which has the keys before that cursor, and starts again from it.
A record whose time is ahead rejects a whole call, so the writer bisects such a page. An unreachable target still blocks its range, because reading on would gain nothing.

**Cost.** While keys are refused, each round reads all changes since the first refusal, and repeats their `CONFLICT` warnings.

**Test.** `FeedFollowerTest.readsPastAnIncompletePageButKeepsItsCursor` and `MirrorWriterTest.returnsAfterStoringAllButARefusedRecord`. Both testers' scripts pass.
