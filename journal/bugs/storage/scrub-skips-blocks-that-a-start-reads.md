# A bad sector beyond the log's end passes `verify`, and then prevents every start

Status: open.

**Found by** an independent tester (a model). `verify` found no damage, and each start then exited with an I/O error.

**Cause, by reading.** `LogScrubber.startPass` reads only up to the durable end, but `LogReader.findLastCommit` reads every block after it.

**Test.** `OpenStorageBugsTest.scrubSkipsBlocksThatAStartReads`, expected to fail.
