# `countSilent` and `pollChanges` ignore `withTimeout`

Status: fixed.

**Found by** an independent tester (a model). With a timeout of 1 s and two homes paused, they failed after 11 s and 6 s.

**Cause.** `CountRequest` has no deadline, and `ChangeFeed` uses the constant `LISTING_TIMEOUT_NANOS`.

**Fix.** A count, a page of the feed with its reads, an erasure request and the report of an absent delete have the router's timeout as their one deadline.

**Cost.** A Java client's count that takes over 5 s needs a longer timeout. Gateways and `lumen silent --count` cannot choose one, and counts of 10 s have been measured, so they have 30 s; that command also waits that long for a seed.

**Not covered.** A gateway's viewer who arrives during an equal count waits for it, and then gets 30 s.

**On processes.** The tester's script passed: 1,004 ms for the count, and 1,022 ms for the page.

**Tests.** `QueryDeadlineTest`. The seeds check P6 for counts and pages too. The erasure request has no test of its deadline.
