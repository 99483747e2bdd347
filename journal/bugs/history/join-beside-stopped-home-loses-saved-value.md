# A ring change beside a stopped home hides a saved value

Status: open for an eviction; fixed for a join.

**Found by** an independent tester (a model), on a05141da. A key had two values of one version, and a holder of the `SAVED` one was stopped for 15 s, while a node joined its rack.
58 of 120 keys then read `CONFLICT` until a higher version, in 2 of 2 runs; the control had none. The eviction of a paused holder did the same, in one run.

**Cause and fix** for the join are those of [the concurrent joins](concurrent-joins-replace-saved-value.md). `ConflictCopyTest.joinInTheRackOfAStoppedHomeWaitsForIt` fails without that fix.
The tester's script now exits with 2, because it awaits the join before it starts the holder; it was not adapted.

**Still open.** An eviction must end without the home, so the new home stores a marker. If the evicted node returns, it drops the value that would decide.
`ConflictCopyTest.evictionOfAnIntactHomeLeavesAMarker` shows it. Untried: a former home offers its values for markers before it drops a partition.
