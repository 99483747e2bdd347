# check-stop approved a stop although a full home lacked saved keys

Status: superseded by [check-stop-pulls](../../decisions/check-stop-pulls.md).

**Found by** an independent tester of the operator's tools (a model). With two homes full, the restart of the one that filled later made 492 of 500 overwrites time out.

**Cause.** `StopCheck` assumed that a partition that refuses new keys loses nothing. A home that filled earlier lacks the later keys, and
refuses their overwrites as new keys.

**Fix.** For a replica set that refuses new keys, the seed fetches each home's record count with `GET_USAGE`, which 0.2.0 answers too. A full home
with fewer records than both others does not count, nor does one whose comparison lacks a count. The home with the fewest records can always
stop, and its catch-up may exceed its memory limit, so a rolling restart ends. The manual's procedure waited for `/health/ready`, which a
full node never reaches; it now waits for the node's vote.

**Cost and limits.** Three requests for each full replica set that the stop touches. Counts do not show two full homes that lack equally many,
but different, keys. "Fewer than the stopped home" would, but one home's unacknowledged records could then block its restart for good.

**Test.** `QuorumEvidenceTest.fullHomeThatLacksKeysMustRestartFirstAndThenTheRollingRestartEnds` failed without the fix.
The script and its control passed 3 of 3 runs.
Three full 0.2.0 processes were upgraded one by one behind `check-stop`, once with equal and once with unequal limits. Both upgrades ended,
500 overwrites succeeded during each stop, and the nodes of both releases answered each other's surveys.
