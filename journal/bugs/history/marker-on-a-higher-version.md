# A recovery could mark a version that had no conflict

Status: fixed; it was never reproduced on a cluster.

**Found by** an independent tester (a model), by reading. In a recovery, a new home that meets two values calls `ConflictWriter.storeMarkers`. That got only keys, and marked whichever version was stored.
A marker on a higher version would erase one copy of an acknowledged write.

**Why no cluster showed it.** By reading, the pull stores a reply and marks its keys in one task of the event loop, and a reply has each key once. The only asynchronous step between the two, `RefusedRecords.confirmVersions`, is not used by a copy.
So the safety rested on three facts of other classes.

**Fix.** A fetch keeps the version entry of each conflict, and only that version is marked.

**Test.** `ConflictWriterTest.marksOnlyTheVersionThatHadTheConflict` calls the writer after a higher version was stored, and fails without the comparison.
