# After a short stop, a mirror on a limited link never catches up

Status: fixed.

**Found by** an independent tester (a model). A mirror needed 34 of 100 Mbit/s. After a stop of 20 s, the link stayed full, and the lag rose by a second each second.

**Cause.** `FeedFollower` keeps 128 listings in flight, and `ChangeListing` discards the replies that take over 1 or 2 s. The repeats queue behind them.

**Fix.** An attempt can succeed until the page's deadline. Another begins only if no reply is pending on a link that receives bytes (`Link.isReceiving`), or once at two thirds of the timeout, for a hung disk.
The follower's ranges share a `PageWindow`, which sizes their pages for a latency of 2 s.

| Tried or considered | Result |
|---|---|
| Wait 500 ms for the third home's list, while its link receives | In the simulator, the queue moved between the three connections, lists were omitted, and the second round repeated so much that 83 of 128 ranges took over 5 s. With 1.5 s, 13 of 2,300 listings of the tests lacked a home. |
| `ListRound`, as the analysis proposed; not built | It sends one body to all homes, and ends at a quorum. A listing needs neither. |
| A limit on the pages in flight; not built | The ranges of an unavailable replica set would hold its permits for 5 s each. |

**On processes.** The tester's script, observed for 50 instead of 120 s, passed twice. The lag was 9 s after 10 s, which include the mirror's start, and 1.0 s after 20 s. The link carried 80 and 84 Mbit/s in those first 10 s, and no page was retried.

**Cost.** The window starts at 2 records for each range. With 500,000 meters, 30,000 writes/s and 80 ms on two shared CPUs (`measure_mirror`), the first sample after the first round had a lag of 17.0 and 16.6 s, against 15.0 and 13.2 s at 0ec93e67.
The run with 10 M meters was not repeated. A slow home that still answers delays a listing by up to 1.5 s instead of 100 ms. The read of disputed keys no longer counts in the request metrics.

**Not covered.** Large values [needed a second fix](feed-collapses-with-large-values.md). A window that has grown shrinks only after slow pages, so a burst can cause a few timeouts.

**Tests.** `SlowLinkFeedTest`, which bounds the received bytes. Its `pageAvoidsAHomeWhoseDiskHangs` passes without the fix too.
