# After an indirect pull, a rolled-back home closes a cut-off without saved readings

Status: fixed.

**Found by** an independent tester (a model), on processes. It is a regression of the [indirect pull](../restart/restart-at-blocked-address-does-not-vote.md).

**Symptom.** A and C saved a reading before a cut-off's time and one after it. A was rolled back, could not reach C, and got its live records through B. C stopped, and A and B closed the cut-off with an older reading for all 300 keys.

**Cause.** A [refresh](closing-trusted-a-restarted-home.md) needs the open answers of each home that may have given it live records, and took those to be the homes that are neither `SUSPECT` nor `DOWN`. The source of an indirect pull can be `SUSPECT` throughout.

**Fix.** The catch-up records that source, and every refresh of the run needs its page. Until then the home's pages are not marked as refreshed, so the closing needs both other homes.

**Cost.** If that source stops before the link returns, the closing waits for it or for its replacement, also without a rollback. If it loses its disk before then, the limit of a late page applies.

**Test.** `CutoffTrapTest.closingWaitsForTheStoppedSourceOfAnIndirectPull` fails without the fix.
