# A bad sector beyond the log's end passed `verify`, and then prevented every start

Status: fixed.

**Found by** an independent tester (a model). `verify` found no damage, and each start then exited with an I/O error.

**Cause.** A pass read only the live commits, but `LogReader.findLastCommit` reads every block after them, and up to 4 MiB before the last one.
So a bad sector that the scrub had just retired also failed the start of a small log.

**Fix.** After the live commits, a pass reads all other blocks of the segments, and overwrites an unreadable range with zeros, as an erasure does. Commits that would reach that range wait meanwhile.

**Rejected.** Ignoring a read error beyond the end at the start. The start cannot know that the block is beyond the end.

**Cost.** A pass reads the whole files, which is up to 700 MiB more each hour, at the minimum background rate. A bad sector in a live commit counts twice in `lumen_log_damage_total`.

**Test.** `LogScrubberTest.overwritesABadSectorOutsideTheLog`, whose two cases fail without the fix. The tester's script exits with 0.
