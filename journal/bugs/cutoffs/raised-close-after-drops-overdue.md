# Raising `--close-after` after an outage dropped the overdue cut-offs at once

Status: fixed.

**Found by** an independent tester (a model), in 2 of 2 runs. Two cut-offs closed together under `--keep 1`. A new schedule with `--close-after 18h` dropped the first within seconds.

**Cause.** `SchedulePlanner` inferred [a late closing](blocked-closing-fails-later-cutoffs.md) from the delay of the current schedule.

**Fix.** A cut-off also counts as late if it closed in the last 12 hours, at least 12 hours after its time, and its successor has closed too. That does not depend on the schedule.
A single late closing can still lose its mark; it then displaces only the cut-off that a punctual one would. Lowering the delay can keep a cut-off for 12 hours longer, if the space allows.

**Test.** `CutoffOutageTest.raisingTheClosingDelayDropsNoCutoffThatHasJustClosed` failed without the fix. The report's script exits with 0.
