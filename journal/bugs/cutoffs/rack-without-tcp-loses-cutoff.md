# A rack without TCP made the cluster lose its daily cut-off

Status: fixed.

**Found by** an independent tester (a model). The first two members had no quorum, but stayed `ALIVE`. The third never proposed the listing.

**Cause.** Its reports expired during its delay; see the table under [late listing](late-listing-lost-the-daily-cutoff.md). With three such members in one rack, no other node proposed at all.

**Fix.** The third proposer repeats its plan. The first live member of each rack is now also a proposer, for every kind of ring change.

**Tests.** `CutoffScheduleTest.thirdProposerClosesACutoff` and `CutoffListingTest.closesAlthoughTheFirstThreeMembersAreInARackWithoutTcp`. The report's script exits with 0.

**Cost.** Up to five nodes plan and poll, not three. Up to three of them share the last delay, so their proposals can collide.
