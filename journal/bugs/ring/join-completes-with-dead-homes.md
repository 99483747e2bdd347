# A join became final onto dead joiners

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** Six nodes joined three. The three new homes of one replica set finished their copy and were destroyed, while
another joiner still copied. The change became final 20 s later, the old homes dropped the partitions, and after `recover` 19 of
60 saved keys were absent.

**Cause.** `JointPlanner` looked for dead homes only among those that had not reported their copy, and a `DOWN` record keeps
its report. The old homes dropped their records on adopting the ring, whatever the state of the new ones.

**Fix.**
- The 15 s rule covers every home that copies. A change is not finished while one of them is `SUSPECT` or `DOWN`, and is aborted
  as stalled if one stays `SUSPECT` for 60 s.
- A verdict takes up to 8 s, and the proposer may not observe the home, so that alone leaves a window. `PartitionDropper` closes it: see
  [the aborted copy](../recovery/abort-drops-partial-copy.md).

Not required: a live quorum of the new homes. If every copying home is live, the new homes have at least as many live
members as the old ones, so an abort would only be worse.

**Cost.** A new home that dies after its copy aborts the whole change.

**Tests.** `DeadNewHomeTest`.

**Also checked.** Removals, evictions, replacements and recoveries end through the same method.

**On processes.** The tester's script and its control exited with 0 in 3 of 3 runs each.
