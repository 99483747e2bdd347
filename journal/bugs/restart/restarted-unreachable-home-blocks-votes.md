# A restart of an unreachable home makes its restarting co-replica wait

Status: open.

**Found by** an independent tester (a model). A home reached only its rack, and was restarted together with a co-replica. That one did not vote within 75 s, and 152 of 300 writes failed.
Once, `status` also called all partitions unavailable while half of the writes were saved.

**Cause, by reading.** `InactiveHomes.isInactive` compares a run and its count of votes, so a new run differs even if it has cast none.

**Not attempted.** The count could be made durable across runs.

**Test.** `RackOnlyWitnessTest.nodeWaitsIfTheWitnessRestartsWithIt`, expected to fail.
