# Writes were acknowledged into a deleted segment

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). After the segment being written was deleted, `verify`
reported a repair. The rewrite and all later writes went into the unlinked file, and a restart found no record.

**Cause.** The log writer kept its descriptor, and nothing compared it with the name. The invariant: a commit is durable only if a
start would find it.

**Fix.** After each fsync the writer compares the inode and the size under the segment's name with those at the open, and a
difference stops the node like a failed fsync. A scrub pass first checks the segments from the end of the log on: it allocates
again those that are still unwritten, and stops the node for the current one. Allocating the current one again was rejected: after
a crash its zeros would pass for a torn tail, and the disk would keep its ID.

**Cost.** One stat for each commit, on the log writer's thread.

**Test.** `FileDiskTest.commitFailsIfTheOpenSegmentWas` (deleted, replaced, truncated),
`LogScrubberTest.restoresTheSegmentsAheadOfTheLog` and `truncationOfTheSegmentBeingWrittenStopsTheLog`. They failed on 0beeb8a,
and pass now. The tester's script and its control each exited 0 in 3 of 3 runs.

**Remains.** A deleted `fingerprint` is still noticed only at the next start, which takes a new disk ID and keeps the records.
Stopping the node for it would turn one clean-up job on all machines into an outage.
