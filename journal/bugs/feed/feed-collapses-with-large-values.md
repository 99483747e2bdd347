# With large values on a slow link, the feed's pages arrive too late

Status: fixed.

**Found by** an independent tester (a model), in the fix of [the mirror's collapse](mirror-collapses-on-limited-link.md). With values of 65,000 bytes at 10 to 40 Mbit/s, the link stayed full, and `watch` and `mirror` stopped progressing.

**Cause.** The window counted records, and its floor was two for each of 128 ranges: 16 MiB. Replies came after their deadline, and the retries queued behind them.

**Fix.** This was the second fix of that window, so `PageAdmission` replaces it. It counts bytes, by the recent records' size, and the ranges take turns if it has less than one record for each.
The earlier objection, that an unavailable set's ranges hold the permits, is met by growth: each fast page widens the window while others wait.

**On processes.** The tester's script had 481 of 600 records after 35 s, with 36 MB on the link; it had 202 after 70 s, with 86 MB. The round ended after 55 s and 61 MB, and in a second run, on busier CPUs, after 82 s and 85 MB; the link needs 31 s. The excess was not traced.

**Not covered.** A sudden change from small to large values still overshoots once, because a request cannot state a byte limit. The test allows three times the link's time for that.

**Test.** `SlowLinkFeedTest.followerReadsLargeValuesAtTheSpeedOfItsLink`. Both cases fail with the former floor.
