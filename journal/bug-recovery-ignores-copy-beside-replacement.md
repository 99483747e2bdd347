# A recovery ignores a copied home if an empty replacement has its name

**Open; no fix was tried. Found by** an independent tester of the recovery fixes (a model). A lost home returned on a copy of its directory during the recovery. The command exited with 0,
and 1,000 saved keys were absent, in 2 of 2 runs. 0.2.0 does the same. If both nodes run before the command, it shows in 2 of 6 runs (`recovery-selects-empty-disk-over-copy`).

**Cause, by the tester's reading.** `ClusterSnapshot` keeps one candidate for each name, and none for the name of a joining member. `RecoveryHandler.planEnd` surveys only candidates. It must survey every live node outside the ring.

**Test.** `RecoveryAbortTest.emptyReplacementHidesAReturnedCopyFromTheRecovery`, expected to fail, covers the first case.

**Lead.** In two random runs, `recover` through a replacement on 0.2.0 exited with 0 and recovered nothing. That is not traced.
