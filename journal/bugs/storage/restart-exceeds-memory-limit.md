# A restart exceeded the memory limit

Status: fixed.

**Found by:** an independent storage tester (a model).

**Symptom.** After 95% of the values had shrunk, a restart took a table from 224 to 324 MiB, with a limit of 256. The idle node stayed full, and was not ready.

**Cause.** The replay loaded both sizes with no compaction. Afterwards, only commits and refused writes ran compaction steps.

**Fix.** The replay compacts after each commit, by the rules of a running node, and frees dropped partitions. A nearly full table continues its compaction from a timer.

A node whose live records fill it is still not ready. The manual's restart procedure already says to wait for its vote instead.

**Cost.** Such a replay takes some sweeps longer.

**Tests.** `TableCompactorTest.replayOfTwoValueSizesStaysWithinTheLimit` and `fullTableIsCompactedWithoutFurtherCommits` fail without the fix.

**On processes.** The script was correct in 3 of 3 runs, and so was its control.
