# An import cancelled its own resets

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the reset fixes (a model). After concatenated exports from before and after 300 resets were
imported, 184 to 260 keys had the old meter's reading in the new generation. 0.2.0 kept the old reading too, in generation 0.

**Cause.** Batches run concurrently. One wrote the old row while another was sealing the key, which cancelled the reset and moved
that row to generation 1.

**Fix.** A batch waits while another one, with its retries, writes any of its keys.

**Cost.** A file with many rows for each key is written one batch at a time.

**Test.** `ImporterTest.neverWritesOneKeyInTwoBatchesAtOnce`. It failed before the change, and passes now.

**Not confirmed on processes.** This file first claimed 3 of 3 passes of the tester's script, before those runs had ended. Their
results and the script were lost unread.

**Remains.** By reading: a second import, or a write that timed out, can still cancel the reset with an old reading.
