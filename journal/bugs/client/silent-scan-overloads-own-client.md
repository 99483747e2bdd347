# A silent listing exceeded its client's backpressure limit

Status: fixed.

**Found by** an independent tester of the connectors (a model). With `withBackpressure(1, Duration.ZERO)`, `scanSilent` ended as `OVERLOADED` on an idle client.

**Cause.** It requests up to 100 pages at once, and each counts as 512 bytes.

**Fix.** It requests no more pages at once than the limit admits.

**Test.** `LifeCycleIT.silentListingFitsTheSmallestBackpressureLimit`, on processes, fails without the fix.
