# A timed-out value replaces the `SAVED` one while a holder is `DOWN`

Status: superseded by [its fix](../history/saved-value-replaced-while-home-is-down.md).

**Found by** an independent tester (a model). Two values were written for one version. With one holder of the saved one killed, a read made the other permanent. One meter's two values can also fail a whole cut-off, a cut-off can keep a rejected value, a read can return the loser, and two mirrored sites can keep different ones.

**Cause, by reading.** "Undecided" has no representation. `ConflictPolicy.selectAction` decides a 1:1 vote by receive time if the third home is absent, and `PageMerger` fails the cut-off.

**Test.** `MajorityValueTest.earlierValueWinsOnceTheThirdHomeIsDown`, `ConflictModelTest`, and the `keepsARejectedValue` and `failsIf` cases of `CutoffConflictTest` assert these results.
