# An export ran out of memory with a small heap

Status: fixed.

**Found by** an independent tester of the operator's tools (a model), with mixed small and 64 KiB values and a heap of 128 MiB. The export failed, and kept the earlier file.
A rerun with 200,000 records, one in 40 of them large, failed with 64 MiB, and passed with 128 MiB.

**Cause.** The lead blamed pages of 2,000 large values, but a home lists at most 2 MiB for a page. The export scanned 16 pages at once whatever its heap, and holds each three times:
as the result, whose buffer grows by up to 4 MiB at the first large value, decoded, and as text.

**Fix.** The command scans at most one range at once for each 24 MiB of heap.

**Cost.** Below a heap of 384 MiB, which is the default on a machine with 768 MiB, an export has less than its default parallelism.

**Limit,** from reading. Values that grow between the listing and the read can still make a page larger, up to the 32 MiB of any result.

**Test.** `ExportMemoryIT`, with a heap of 64 MiB, fails without the fix.
