# A RESP pipeline of 190 KB exhausted the heap

Status: fixed.

**Found by** an independent gateway tester (a model): a write of 60,000 bytes, and then an `MGET` that names its key 10,000 times.

**Cause.** The limit of 32 MiB applied to the quorum read, which found the short previous value. The merge then appended a copy of the
pipeline's write for each occurrence of the key. `EXISTS` did the same.

**Fix.** The merge copies nothing: the reply is written from the one retained write. A reply whose merged records exceed
`maxResultBytes` is `OVERLOADED`. `EXISTS` needs no values, and succeeds.

Also, a copy of an acknowledged write outlived the read whose reservation covered it, while a later write of the key was unanswered. Now only its
sequence does.

**Test.** `PipelineMemoryTest.refusesAReadWhoseMergedResultExceedsTheLimit` fails on the old code. The bug's script and its control passed
three times each. [aborted-batches-exhaust-heap.md](aborted-batches-exhaust-heap.md) lists the other places checked.

**Cost.** A small map for each reply that takes a write of its own pipeline; not measured.
