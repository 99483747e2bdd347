# At a `pids.max` limit, a node halted under load

Status: fixed.

**Found by** an independent tester (a model), by reading.

**Cause.** The workers started at the first saturation, and the threads for the disk, HTTP and name lookups on demand. A failed start throws `OutOfMemoryError`, which halts the node.

**Fix.** A node starts them before it listens, and keeps them (`WorkerThreads.startFixedPool`). Concurrent name lookups still start threads; one that cannot counts as a failed lookup, which keeps the last addresses.

**Cost.** An idle node has up to 14 more threads, or 2 with the small profile. The workers' buffers are still allocated at their first use.

**Test.** `MemoryLimitIT` asserts that the node starts no thread under its load; that assertion was not seen failing. By hand, with `pids.max` set to 1 after the start, a node without the fix halted under load, and one with it served the load and its metrics (one run each).
