# A split batch could throw "nothing was sent" after parts were saved

Status: fixed.

**Found by** an independent tester (a model), by reading; shown only in a unit test.

**Cause.** The client checks a whole call against its clock, and the router checks each part again. After a step back of the clock, one part's `IllegalArgumentException` failed the call, and hid the outcomes of the others.

**Fix.** Such a part's records are `UNAVAILABLE`, as in the gateways, with which the client now shares `RecordLifeCycle.refuseWrites`. That also holds for the parts of several I/O threads. It costs no message.

**Test.** `BatchSplitterTest.aPartThatTheRouterRefusesHidesNoOutcomeOfAnother`.
