# Joins in two racks hide a saved value for good

Status: fixed.

**Found by** an independent tester (a model), on a05141da. A key had two values of one version, and a holder of the `SAVED` one was stopped. Nodes joined the two other racks in one epoch.
After the holder's return, 35 of 120 keys still read `CONFLICT`, in 3 of 3 runs; the control had none.

**Cause.** `ConflictResolver.isAbsent` took any `DOWN` home for gone, so both new homes stored [markers](../../decisions/conflict-marker-copies.md).

**Fix.** Only a home whose disk is gone or given up is absent. The join waits, and is aborted if it stalls.

**Test.** `ConflictCopyTest.joinsInTwoRacksWaitForAThirdHomeThatIsDown` fails without the fix. The tester's script now times out, because it awaits the joins before it starts the holder.
A copy that does not await them found no failed key; nobody else has checked that copy.
