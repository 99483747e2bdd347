# With two full homes, a larger value was stored on the third

Status: fixed.

**Found by:** an independent storage tester (a model).

**Symptom.** 200 larger values got `TIMEOUT` instead of `OVERLOADED`. Reads then wrote them back, which took two tables with a limit of 16 MiB to 27.

**Cause.** `OVERWRITE` made the home with room refuse new keys, but not larger values.

**Fix.** From feature level 3 on, a probe reply says whether the home has less than 128 KiB left for larger values. If the other old homes are no quorum, they get `OVERWRITE_IN_PLACE`,
and refuse all growth. The full homes still judge each record. If one accepts it, the existing rule repeats it as `REPLICATE`.

Sending the new frame to all homes was rejected: it would refuse small growth that fits.

**Cost.** In that state, a larger value that fits can take a second round trip, or reach the home with room only by repair.

**Limit.** As for new keys, the writes that a coordinator sends before it learns that the homes are full can end as `TIMEOUT`.

**Test.** `LargerValueTest.largerValueIsOverloadedAndStoredNowhere` fails without the fix.

**On processes.** The script was correct in 3 of 3 runs, and so was its control.
