# A reading of a year ago looked seconds old on the status page

Status: fixed.

**Found by** an independent tester (a model), in a browser.

**Cause.** The page's one time format had no year.

**Fix.** It has the year unless that is the current one.

**Test.** `StatusPageIT.showsTheYearOfAnOldReading`.
