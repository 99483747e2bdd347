# `countSilent` and `pollChanges` ignore `withTimeout`

Status: open.

**Found by** an independent tester (a model). With a timeout of 1 s and two homes paused, they failed after 11 s and 6 s.

**Cause, by reading.** `CountRequest` has no deadline, and `ChangeFeed` uses the constant `LISTING_TIMEOUT_NANOS`.

**Test.** `OpenQueryBugsTest.countIgnoresTheClientTimeout`, expected to fail. It covers the count only.
