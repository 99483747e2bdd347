# A removal left too little memory for the cut-offs

Status: fixed.

An independent tester (a model) suspected it from reading. In the simulator, 0.4.0 accepted a removal that doubled a node's table, which then had room for three of the five copies that its schedule needs.

**Cause.** `CopyChecker` counts only the records that exist.

**Fix.** Before a removal begins, the proposer applies [the formula of cut-offs](future-cutoff-fails-daily-cutoffs.md) to each member that gains partitions, and refuses the command. It uses the members' reports, so no format changes.
Replacements, evictions and joins are not checked: they restore copies of live records, or add capacity. `LumenCutoffCapacityExceeded` reports a node that they leave short.

**Test.** `CutoffCapacityTest.refusesARemovalAfterWhichTheCutoffsDoNotFit`.

**Cost.** Also a dead node's removal can be refused, until the operator adds a node or keeps fewer cut-offs.
