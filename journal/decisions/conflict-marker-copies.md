# What a ring change copies in a tie

Status: current.

**Problem.** Two old homes hold different values of one version, and the third does not answer. A new home that takes either value completes a majority for it, and [may so replace the saved one](../bugs/history/saved-value-replaced-while-home-is-down.md).

**Rule.** The only new home takes the value of the home that it replaces, so the set holds what it held before. Otherwise it waits for the third vote, and stores a conflict marker once that home is lost, evicted, or `DOWN` or `SLOW` and being removed.

`DOWN` alone sufficed at first. An independent tester (a model) then joined nodes in two racks while the third home was stopped: both new homes stored markers, and 35 of 120 keys stayed unreadable after it had returned. Such a join now waits, and is aborted if it stalls (`joinsInTwoRacksWaitForAThirdHomeThatIsDown`).

`JointConflictModel` explores any number of ring changes that replace one or two homes, with the production `selectAction`.

| In a tie, the new home stores | Result |
|---|---|
| The first value that it has copied, or the earlier one | A saved value is replaced. |
| The replaced home's value, in every change (the first design) | **A saved value is replaced if two homes change.** The first new home acknowledges x, and then takes its predecessor's y. The second has copied y before x existed. |
| The rule above | None is replaced, and it stays readable unless a home was absent. |

**A returning home** [replaces the marker that stands for it](../bugs/history/join-beside-stopped-home-loses-saved-value.md#an-eviction).

**A recovery** may have no quorum to read from. If two old homes remain, they now keep their values, and the new home stores a marker when they differ. With fewer, the earlier value still wins: that partition has lost data anyway. The model does not cover recoveries.

**Below feature level 5,** 0.4.0 would serve a marker as an empty value. So the copy waits and logs the key, and a recovery, which cannot wait, selects by time.
The level cannot rise before a dead member has left, so waiting for it deadlocked 4 of the first 200 seeds. Raising it once the change had stalled still took 3 minutes, and failed seed 142.
So a copy also stores a marker once every member that stays has recorded level 5. The level then rises right after that change. A client of 0.4.0 would misread a marker only if two homes got one before that.

**Watermarks.** An undecided key held its pull's watermark back, so every round listed all changes since the conflict. A tie can now last for good, so it holds none. The audit compares digests without watermarks, and retries the key every 2 minutes instead of every 15 s.

**Tests.** `JointConflictModelTest`, `ConflictCopyTest`, `WatermarkTest.undecidedKeyHoldsNoWatermarkBack`.
