# An unreachable leader blocked the task in every commit

Status: fixed.

**Found by** an independent tester of [the fix for two unclean elections](second-election-skips-records.md) (a model); no release had it. With one broker unreachable and `offset.flush.interval.ms=5000`,
the task stored 11,074 of 40,000 records of the other brokers in 60 s.

**Cause.** Each commit waited 5 s for that leader's epoch, so the task made one poll for each commit.

**Fix.** After a failed request, `AdminTopicCatalog` probes that leader without blocking, and waits for it again only once it has answered.

**Cost.** One wait of 5 s remains. A divergence of that partition is detected one commit later.

**Test.** `AdminTopicCatalogTest.unreachableLeaderBlocksOnlyOneCallUntilItAnswersAgain`.
