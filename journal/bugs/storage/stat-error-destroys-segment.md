# A failed stat made a start replace an intact segment

Status: fixed.

**Found by** an independent disk tester (a model). One EIO on the inode of the first segment made the node take a new disk ID and
replace the segment with an empty file: 1,000 of 1,000 keys were lost.

**Cause.** `FileDisk.listFiles` filtered with `Files::isRegularFile`, which returns false on any error. The invariant that was
broken: a file counts as missing only if the directory has no such entry.

**Fix.** The listing reads the attributes, and any error stops the start before a file is changed. It reads [only the store's own files](foreign-file-stops-node.md). A fingerprint in the inode-generation form is accepted too, so one failed `statx` does not make
the directory look like a copy later.

**Places checked.** Every `Files.exists`, `isDirectory` and `isRegularFile` of the product. `createDirectory` fails in the next
call. Those of the warm-up, the credentials and the export's target change no data directory. The suggested guard in
`allocateFile` was not added: the JDK's non-replacing move also ignores a failed stat of the target.

**Test.** `FileDiskTest.failedStatOfASegmentStopsTheStartAndChangesNothing`, with a link to itself in place of the segment. It
failed on 0beeb8a, and passes now. The tester's script and its control each exited 0 in 3 of 3 runs.
