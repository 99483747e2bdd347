# An export of escaped text ran out of memory with a small heap

Status: fixed.

**Fixed. Found by** an independent tester of the [earlier fix](export-exhausts-small-heap.md) (a model). With 64 KiB values of quotation marks and a heap of 48 MiB, 4 of 6 exports failed with exit code 3.
The control without escapes passed.

**Cause.** Each scan encoded its whole page into one buffer that grows by doubling. Escapes make 2 MiB of such values 4 MiB of text.

**Fix.** A page is encoded and written in chunks of about 128 KiB of keys and values. The proposed smaller scan count was not needed, and would have left the buffer's size dependent on the escapes of a whole page.

**Cost.** The rows of concurrent pages can interleave. An export has no order, and its totals are sums.

**Unchanged.** The JVM prints an `OutOfMemoryError` to standard output. An export that ends there lacks its end mark.

**Test.** `ExportIntegrityTest.buffersOnlyAPartOfALargePageAsText` fails without the fix. The tester's script then passed 12 of 12 exports at 48 MiB, one each at 32 and 72 MiB, and its control.
