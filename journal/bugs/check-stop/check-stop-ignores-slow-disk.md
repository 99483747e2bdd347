# check-stop approved a stop although a remaining home needed 4 s for each fsync

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). At 1 write/s the home was only `BUSY`, and 9 of 12 writes timed out after the approved stop.

**Cause.** `SLOW` needs missed copies, which a light load does not cause, and `DISK_STALLED` needs a commit of 5 s.

**Fix.** `StoreCheck` notes a commit that it finds pending for 1 s, until two later commits were faster or for 60 s, and the survey answer carries that.
Such a home cannot replace a stopped one. Excluding every `BUSY` home was rejected, because a lag of 250 ms meets every deadline and could block
a rolling restart for good. That rule applies only to 0.2.0 homes, which send no such report.

**Cost and limits.** One slow commit on an idle node delays a stop by up to a minute. A disk that was not written to in the last minute is not judged.
The node stays ready and its partitions healthy, because its requests succeed through the other two homes.

**Test.** `QuorumEvidenceTest.homeWithSlowCommitsCannotReplaceAStoppedOne` failed without the fix.
The script and its control passed 3 of 3 runs.
