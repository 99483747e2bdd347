# The status page showed an old silent count during an outage

Status: fixed.

**Found by** an independent tester (a model), in a browser. After two homes of a replica set were killed, the count stayed for up to 35 s, also on a new page, while `lumen silent --count` failed.

**Cause.** The page asks for a shared count of up to 30 s ago, and ignored the unavailable partitions in the status that it had just fetched.

**Fix.** While the status has an unavailable partition, the page shows "unknown", discards the request in flight, and asks again as soon as none is left.

**Not changed.** The page gives a bound, "counted within 30 s before" a time, and not the time of the count itself, which the reply does not carry. That bound is true.

**Test.** `SilentCountIT.pageShowsTheCountOfTheSelectedDurationOrAnError`, which accepted any late failure before.
