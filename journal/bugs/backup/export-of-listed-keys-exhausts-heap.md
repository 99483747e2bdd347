# `export --keys` exhausted the heap with large values

Status: fixed.

**Found by** an independent tester (a model). 2,000 values of 64 KiB exhausted a heap of 256 MiB, also with `--parallelism 1`.

**Cause.** `KeyListSource` read 5,000 keys at a time, whatever their size.

**Fix.** A batch has as many keys as fit in the heap if each has the largest value: one for every 514 KiB, and at most 5,000.

**Rejected.** Sizing a batch by the previous result, as the report suggests. Small values can precede large ones, as they do in the test.

**Cost.** More round trips below a heap of 2.5 GiB: ten times as many at 256 MiB.

**Not changed, by reading.** An import reads the stored values of up to 2,000 rows at a time to compare versions, and `export --directory` holds one whole partition.

**Test.** `ExportMemoryIT.exportOfListedKeysFitsASmallHeap`, which fails without the fix. The tester's script exits with 0.
