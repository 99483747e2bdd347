# On a slow link, a lost disk's replacement never copies the closed cut-offs

Status: fixed.

**Found by** an independent tester (a model). At 4 Mbit/s it received 77 MiB, and stored 3 to 6 MiB. As many bytes of live records take 60 s.

**Cause.** `CutoffReplica.tick` runs all transfers at once. After 2 s each discards the replies in transit, and asks again.

**Fix.** `Decision.RETRY` is gone. An overdue `PageFetch` keeps its pending requests and its pages. It adds the other homes, and asks again only those that lacked the partitions or their refresh.
All transfers of a node share a `PageWindow` with a target of 1.5 s, because the budget's smallest step for each of 186 transfers exceeds the link's timeout.

A smallest window of 256 KiB made every page overdue at 1 Mbit/s, so it came from both homes: 10.9 MB for 6 MB of values. It is 64 KiB. Without a minimum, a source with a slow disk would shrink the pages to one record.

**On processes.** The tester's script passed, in one run: 23 MiB received in 60 s. The case with 31 cut-offs was not run.

**Test.** `SlowLinkCutoffTest`, with 2 and 11 cut-offs, bounds the received bytes and the simulated time.
