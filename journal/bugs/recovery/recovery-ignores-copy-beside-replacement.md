# A recovery ignored a copied home if an empty replacement had its name

Status: fixed.

This file also covers `recovery-selects-empty-disk-over-copy`.

**Found by** an independent tester of the recovery fixes (a model). A lost home returned on a copy of its directory during the recovery. The command exited with 0,
and 1,000 saved keys were absent, in 2 of 2 runs. 0.2.0 does the same. If both nodes ran before the command, it showed in 2 of 6 runs.

**Cause.** `ClusterSnapshot` kept the first candidate of each name, and none for the name of a joining member. The recovery asked only candidates for their records.

**Fix.** It asks every running node outside the ring, before it begins and before its final epoch. Of several nodes with one name, it selects one with records.
It does not begin while it would omit a node that has records, and the command gives the addresses.

Selecting by the record count was rejected: an outdated copy, or the partial copy of an aborted recovery, can have as many records as the latest one.

**Checked.** An ordinary replacement may still select either node. It needs a quorum of old homes, which has every saved write.

**Cost.** If two nodes of one name have records, the operator must stop one. A waiting node that runs 0.2.0 always counts as having records.

**Tests.** In `RecoveryAbortTest`, these fail without the fix: `copyThatReturnsDuringTheRecoveryKeepsItsRecords`, `recoverySelectsTheCopyOverAnEmptyReplacement`
and `recoveryWaitsWhileTwoNodesOfOneNameHaveRecords`.

**On processes.** The first script and its control passed 3 of 3 runs each, and the second script 6 of 6. In the first, the recovery was aborted and the command failed, so the keys stayed unavailable.
