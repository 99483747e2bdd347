# A damaged segment was recycled as it was

Status: fixed.

**Found by** an independent storage tester (a model). After `verify` had repaired a bad sector, a truncated and a deleted segment,
one node could not start, one lost its disk ID, and one exited.

**Cause.** The scrub only retired the range. The pool then renamed the file with the size that it remembered, and a start reads
every block beyond the end of the log.

**Fix.** Before the rename the pool checks the file's size, and deletes one that is short or missing. It overwrites a segment in
which the scrub found damage with zeros, which replaces a bad sector. Deleting those too, as suggested, would shrink the log of a
full disk.

**Cost.** One directory listing for each recycled segment.

**Test.** `LogScrubberTest.doesNotRecycleAMissingOrTruncatedSegment`. It failed on 0beeb8a, and passes now. The bad sector is
covered only by the tester's script. The tester's script and its control each exited 0 in 3 of 3 runs.

**Remains.** By reading: an erasure round that reaches a deleted, retired segment before the pool does stops the node once, and a
start can still read ahead into a bad sector that is retired but not yet recycled.
