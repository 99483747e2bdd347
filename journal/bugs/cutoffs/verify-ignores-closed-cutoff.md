# No tool showed that a home lacked a closed cut-off

Status: open in part: the tools report the missing copy, but two lost disks still lose the cut-off until it ends.

**Found by** an independent tester (a model), in 2 of 2 runs. A home missed a closing, and was copying the result over a slow link. `verify`, `status --check` and `check-stop` exited with 0. The loss of the other two disks then lost the cut-off, and no live record.

**Cause.** Nothing waits for that copy, and nothing reported it. The missing invariant: a home that lacks records of a cut-off is not healthy, and replaces no other.

**Fix.** Its answer to a status survey says so, for a final result and for [a refresh](blocked-closing-fails-later-cutoffs.md). Its partitions are then degraded, `check-stop` does not count it, `verify` exits with 1, and `lumen_cutoff_closing_ratio` is below 1.
It stays ready, because it serves all requests. The flag is a prefix of the activity, because 0.4.0 rejects a datagram with a further field. A gossiped problem would arrive after the readiness, and warn at many closings.

**Not done.** `verify` does not compare the records of results, and the metrics of partitions, which use only gossip, count such a home as healthy.

**Test.** `CutoffStopCheckTest.homeThatMissedAClosingReplacesNoOther`, which failed without the fix. The report's script exits with 0, because `verify` exits with 1.
