# check-stop approved a stop although each full home lacked other keys

Status: fixed by [check-stop-pulls](../../decisions/check-stop-pulls.md).

**Found by** an independent tester of the operator's tools (a model). Three nodes with equal limits became full. After an approved stop, 66 and 260 overwrites of saved keys timed out.

**Cause.** [The earlier fix](check-stop-ignores-full-home.md) compared one record count for each replica set, and accepted every home but the emptiest. Near the limit, each pair of homes saves keys that the third refuses.

**Fix.** On request, `GET_USAGE` also returns the stored count and bytes of each partition. A full home with fewer records than both others in any partition cannot replace a stopped one.
A deficit must persist for 8 rounds, 50 ms apart, so that a write in flight refuses no stop. If several homes have deficits, every stop fails some overwrites. The refusal then says so,
and names the home with the most. Each restart completes one home, so at most two stops are without approval.

**Rejected.** Digests change with every overwrite, and do not show which home is behind. Listing the keys of differing partitions is unbounded within one request.
Requiring equal totals would let one home's unacknowledged records block a stop that is safe. Repair beyond the limit would change admission.

**Cost.** Only for full sets: 12 bytes for each partition, home and round, and 0.35 s more for a check that finds a deficit.

**Still open.** Totals do not identify keys. A home's deficit is hidden if, in every partition where it has one, another home lacks at least as much. With a 0.2.0 home,
only the set's record counts are compared, as before. `HomeComparisonTest.totalsHideAMissingKey` shows both.

**Tests.** `FullHomeStopCheckTest.homesThatLackEquallyManyKeysNameARestartOrderThatEnds` failed without the fix. Three further cases show that safe stops stay approved.
The script passed 3 of 3 runs, and its control once. In one run, repair removed the deficits, and all 55,063 overwrites succeeded during the approved stop.
