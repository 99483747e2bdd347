# A home without memory for a closed cut-off blocked `check-stop`, and nothing named the cause

Status: fixed for the alert; the commands and the log do not name the resource.

**Found by** an independent tester (a model), in 2 of 2 runs. One home stopped at 78% of a result. `check-stop` rightly refused, but `lumen_cutoff_capacity_exceeded` was 0.

**Cause.** `PeakDemand` counts a closed cut-off as stored, so a partial copy added no demand.

**Fix.** `ReportBuilder.lacksCapacity` also holds while a page of an incomplete closed cut-off does not fit, so `LumenCutoffCapacityExceeded` fires for that home.

**Test.** `CutoffCapacityTest.homeReportsThatItLacksTheCapacityToCopyAClosedCutoff` failed without the fix.
