# An outage across the close time closed the cut-off before writers had delivered their backlog

Status: fixed, unless the backlog takes longer than the outage, `--close-after` or an hour.

**Found by** an independent tester (a model), in 2 of 2 runs. All nodes were down from before T until after the close time. The cut-off closed at their start, with 159,452 of 200,000 keys at an earlier reading. 0.4.0 has the bug too.

**Cause.** The closing compared only the wall clock with the close time. The missing invariant: the delay is time in which writers can deliver.

**Fix.** Each node keeps a remaining delay for each open cut-off (`ClosingDelays`). It grows while a replica set has no quorum in the node's view, or the node is not verified, and shrinks otherwise.
Its maximum, `--close-after` or an hour, is also its value at a start. A proposer begins an unrequested closing only at 0. No format changes, so it works at level 4, unless a proposer runs 0.4.0.

**Rejected by argument.**
- An uptime in the homes' reports misses a partition and a pause, and needs level 5.
- A timer that restarts at each outage lets brief, recurring ones postpone the closing for ever.
- A durable account of the available time needs a commit for each sample, and saves only the first cost below.

**Cost.** A closing begins up to an hour late if all three proposers have restarted in the hour before it; `LumenCutoffOverdue` can then fire. A forward clock step looks like a suspended machine, and counts as an outage.
So a test that steps the clocks of processes must request its closings.

**Tests.** `CutoffOutageTest.cutoffHasTheBacklogOfAnOutageAcrossItsCloseTime` has six kinds of outage, and each failed without the fix. The seeds check C6. The report's script exits with 0, and no key is stale.
Two tests of `CutoffScheduleTest` expected the closing at once after an outage; they now let the delay pass first.
