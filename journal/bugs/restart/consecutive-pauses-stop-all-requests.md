# Consecutive pauses of single nodes stopped all requests

Status: fixed. No release had it.

**Found by** an independent tester (a model), on processes.

**Symptom.** One of three nodes paused for 7 s, and a second one as soon as the first resumed. No write was saved during the second pause. With pauses in rotation, none was saved at all.

**Cause.** The resumed node discarded its catch-up, and then waited for the paused home until that was `DOWN`.

**Fix and cost.** Those of the [pauses beside a broken link](pause-beside-broken-link-stops-all-requests.md). As in 0.4.0, the resumed node still waits 2 s for its paused witness.

**Test.** Both cases of `LongPauseTest.resumedNodeVotesDuringThePauseOfAnother` fail without the fix.
