# `--time-format` billed an older reading of a meter that was swapped after the cut-off's time

Status: fixed.

**Found by** an independent tester (a model). The row counted as superseded, but outranked the old generation's counter in the open cut-off.

**Cause.** The import compared the row only with the live version.

**Fix.** Such a row of a lower generation is a conflict while a cut-off before the live version is not closed.

**Test.** `ImportTimeTest.timeAsSequenceIsAConflictIfAnUnclosedCutoffPrecedesASwap`. The report's script exits with 0.

**Cost.** Also if the old meter's sequences were times, its late rows then need the column `time`.
