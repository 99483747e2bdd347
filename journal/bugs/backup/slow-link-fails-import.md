# An import failed over a link of 10 Mbit/s

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). An import of 150,000 values of 200 bytes ended as `OVERLOADED` after 124,921 records.

**Cause.** 16 batches exceeded what the link carries within the deadline. New batches took the capacity while a refused one slept, until its 60 s had passed.

**Fix.** The [window of the export](slow-link-fails-export.md). A batch enters it after it has its key locks and reset permits, so the oldest one waits for nothing.
A batch is never split, because the rows of one key are planned together; only its failed rows are repeated.

**Test.** `ImporterTest.reducesItsParallelismAfterBatchesMissTheirDeadline`, which fails without the fix. The script and its control passed 3 of 3 runs.
An independent reviewer (a model) undid the fix in `Importer`, and also saw that test fail.
