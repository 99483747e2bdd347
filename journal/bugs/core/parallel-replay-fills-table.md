# The parallel replay enlarged the table, so a restart made nodes full

Status: fixed.

**Found by** an independent tester (a model). Tables with values of 0 to 4,000 bytes went from 92% to 97% of their limit in a clean restart, and refused new keys.

**Cause.** Each of 16 loaders took 16 KiB of chunks for each size class in advance. The unused ones still count as the table's memory, and compaction tolerates free chunks up to 1/16 of the limit.

**Fix.** A thread takes at most 1/4,096 of a class in advance, which also covers the parallel phases. After a replay, a nearly full table is compacted until free chunks take at most 1/256 of the limit.

**Test.** `ParallelLoaderTest.replayDoesNotEnlargeANearlyFullTable`. The tester's script exits with 0: 92.15% before the restart, and 92.12% after it.

**Cost.** Threads take the allocator's lock more often for small classes, and the start of a fragmented, nearly full node takes further sweeps. Not measured.

**Rejected on paper.** Admission by the chunks in use. It needs a second limit on the resident memory, and the table's metric would no longer say when a node is full.
