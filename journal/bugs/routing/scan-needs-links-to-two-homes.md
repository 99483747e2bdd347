# A Java scan failed unless the client reached two homes

Status: fixed.

Reads and writes fell back to a coordinator, but a listing had no forwarded form. At feature level 4, `QUERY` asks one home to collect a quorum's lists.
It passes each list on as a partial reply, because two can exceed one frame, and so that the client's merge needs no second encoding. The home checks
the parameters first: a co-replica would close its link for invalid ones. A node never forwards a listing, which limits it to two hops.

**Test.** `RouteChoiceTest.scanAndSilentListingNeedOnlyOneLink` and `FaultyClientTest.queryWithInvalidParametersIsNotSentToTheOtherHomes`.
