# Recurring events kept repair from converging

Status: fixed. It is also the entry of `periodic-stalls-stop-repair`, and of the cancelled keyed round in [the one-machine figures](../../measurements/release-0.4.0-one-machine.md).

**Found by** two independent testers (models). If two homes each paused for 1 to 1.5 s every 33 to 40 s, the third still lacked saved readings after 10 minutes, and the status said healthy.

**Cause.** Three events ended a pull and discarded its position, and the next pull began at the same end of the replica set:

| Event | Rule in 0.4.0 |
|---|---|
| A source was suspected in the last 30 s | `isSourceBehind` cancelled the pull at its first sparse fetch. Its bound of 300 s restarted after 30 quiet seconds. |
| Any new epoch, also that of a cut-off | The whole round restarted. |
| A link failed, or stalled for 5 s | The pull was cancelled, the round counted as complete, and the next could be postponed for another 60 s. |

**Invariant.** No recurring event keeps repair from reaching a partition.

**Fix.**
- The first rule is deleted, with its map and two constants. A routine pull already has a bounded scan rate, so a source that is behind costs at most that rate until its meters report again.
- An epoch removes only the pulls whose replica set has changed. A watermark advances unless one of its own partitions has changed homes.
- An interrupted pull leaves its incomplete partitions to the next round. Those rounds share one postponement of 60 s.

**Rejected.** Reporting a suspected source to `GapDelay`, as the analysis suggested: a recurring pause would then keep the priority at its minimum, also for a home that has missed everything.
Counting one old record as proof of missed writes, to speed up the pass: a record's time is the writer's, so it does not tell a missed write from one in flight.

**Wrong guess.** The test first kept the sources behind by dropping their requests. That closed the shared connection every 10 s, which is how the third event was found.

**Test.** `InterruptedRepairTest` has one case for each event. All three fail without the fix.

**On processes**, once each, on a busy machine: `periodic-stalls-stop-repair` converged in 40 s, and `repair-starves-under-short-pauses` in 197 s, which is the time that 0.4.0 needed without pauses.

**What remains.**
- A pass over sparse differences took about 200 s at one fleet node's size, which is [fixed separately](sparse-misses-converge-slowly.md).
- A continued pull covers no delete, so the erasure of a missed delete still needs one pull between two failures of its link.
- Under rotating pauses, pulls now run where they were cancelled. That CPU is the price of the promise.
