# Two stepped clocks block cut-offs

Status: open.

**Found by** an independent tester (a model), on processes.

**Symptom.** Two of three wall clocks stepped ahead by a year, keys were written without a time, and the clocks were corrected. Every `cutoff create` then failed with "has stored a later reading".

**Cause.** The third home follows two wrong clocks once it knows them, so the keys have only future times. A [detected step](suspended-machine-detects-no-pause.md) causes handshakes, which tell it at once.

**Not fixed,** and no fix was tried. Overwrite the keys that the log names.

**Test.** `CutoffClockTest.refusesCutoffsAfterTwoDetectedClockSteps` shows it. `takesTheDailyCutoffOfMetersThatDoNotReportAgain` hides its step from the detector, so it covers only clocks that the third home does not know yet.
