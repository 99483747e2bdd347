# With column options, a column `time` in milliseconds was skipped silently

Status: fixed.

**Found by** an independent tester (a model). The rows got their arrival time, and the cut-off billed older readings.

**Cause.** The [earlier fix](import-skips-time-column.md) took every cell that it could not parse for other data.

**Fix.** Unix times in smaller units or with a fraction, and times with `UTC` or `GMT`, are rejected. Local times and small numbers are still skipped.

**Test.** `ImportTimeTest.instantInAnotherFormatIsRejectedAlsoWithColumnOptions`, which replaces a case that expected the skip. The report's script exits with 0.

**Cost.** Such a file needs that column converted or renamed.
