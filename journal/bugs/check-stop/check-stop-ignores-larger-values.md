# check-stop approved a stop although a full home held smaller, older values

Status: superseded by [check-stop-pulls](../../decisions/check-stop-pulls.md).

**Found by** an independent tester of the operator's tools (a model). Values grew from 1,000 to 4,000 bytes while two homes became full. After the approved stop, 2,630 of 5,079 overwrites timed out.

**Cause.** `StopCheck` compared only record counts, which were equal. For the home with the old value, each overwrite was a larger value.

**Fix.** [The comparison of each partition](check-stop-equal-full-homes.md) includes record bytes, for a home that may refuse larger values. Such a home also cannot replace
a stopped one while both others still take larger values. That file has the cost and the limits.

**Tests.** `FullHomeStopCheckTest.homeWithSmallerValuesMustRestartFirst` and `homeThatAloneRefusesLargerValuesMustRestartFirst` failed without the fix.
The script passed 3 of 3 runs, and its control once.
