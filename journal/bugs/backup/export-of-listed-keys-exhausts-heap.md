# `export --keys` exhausts the heap with large values

Status: open.

**Found by** an independent tester (a model). 2,000 values of 64 KiB exhausted a heap of 256 MiB, also with `--parallelism 1`.

**Cause, by reading.** `KeyListSource.readBatch` reads 5,000 keys at a time, whatever their size.

**Test.** `lumen-tests/open-bugs/export-of-listed-keys-exhausts-heap.py`, expected to fail.
