# A thread's chunk cache stopped the table's compaction

Status: fixed.

**Found by** an independent tester. After 80% of 600,000 values had shrunk, while some keys alternated between two sizes, 5 of 8 nodes with workers kept 266 to 291 MB
for 84 MB of records, and none of 5 without workers. No write was refused.

**Cause.** Compaction relies on no new record entering an evacuating page. `ChunkCache` kept a freed chunk of such a page, and gave it to a key that the sweep had passed.
The page then never emptied, and no further sweep started, because none could mark another page. In a replay, for which the cache was written, no sweep overlaps with it.

**Fix.** Such a chunk returns to the allocator at once (`ChunkCacheTest`).
