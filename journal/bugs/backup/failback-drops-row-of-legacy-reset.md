# A failback dropped the higher row of a key that 0.2.0 had reset

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the reset fixes (a model). The second cluster's 500 was superseded by a late 101, although a restore had copied the reset.

**Cause.** Only the copy had the identifier of that reset. The first cluster still stored the reset time 0.

**Fix.** `ResetTimes` computes the identifier for both the row and the stored version.

**Cost.** By reading: if a recovery lost a reset by 0.2.0, and 0.2.0 reset the key again, both resets have one identifier, and the higher sequence wins.

**Tests.** "0.2.0, failback" of `RestoreOrderTest` failed before the change. The script and its control passed 3 of 3 runs each.
