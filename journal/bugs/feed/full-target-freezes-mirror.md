# A full second site gets no more overwrites or deletes

Status: open.

**Found by** an independent tester (a model). After the target refused new keys, it got few or none of the overwrites and deletes that it accepted directly. A second tester reported it as `full-target-stops-mirror`.

**Cause, by reading.** `MirrorWriter.processRecords` retries a page's refused records without limit, and `FeedFollower.followRound` processes no later page of that range.

**Test.** `lumen-tests/open-bugs/full-target-freezes-mirror.py`, expected to fail.
