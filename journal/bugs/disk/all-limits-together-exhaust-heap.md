# With every documented limit reached at once, a node of 512 MiB exhausted its heap

Status: fixed.

**Found by** a developer (a model), with the test that [the plan's inventory](../../decisions/resource-plan.md#inventory) asked for. The first node died within 20 s of load in 2 of 2 runs.

**Cause.** Each part had its own share of the heap of 152 MiB, the shares added up to over twice the heap, and some parts had none. Heap dumps showed:

| Part | MiB in a dump | Fix |
|---|--:|---|
| Indexes of cut-offs | 50 | Cut-offs and watches share one quota: a third of what a fixed 96 MiB and the connections leave. |
| Silent sets, and 64 KiB for each of 256 viewers | 35 | Charged to that quota as they grow. Beyond it, the slowest viewers end, and then the watch. |
| Unsent events | 25 | Direct buffers, as the plan counts them |
| Pages and summaries of silent keys: 16 at once for each pass and replica set | 20 | One `ByteSemaphore` for the node. A finished round no longer retains its result until a stalled home answers. |
| Replies that wait for a stalled disk | 19 | 4.7 MiB on this heap, and still 64 on a large one |
| Spare buffers | 9 | A soft reference |
| Trees of up to 50,000 prefixes | 8 | Passes wait for memory, and a result that waits keeps only its encoding. |
| Steps of all viewers at once | 4 | A `ByteSemaphore` |
| A 16 MiB HTTP body and its records, beside a write of that size | 24 to 40 | Refused with 429 if a full collection leaves too little (`HeapHeadroom`). |

Outside the heap, the compilers took up to 70 MiB, and one method 60. Below 768 MiB the launcher now allows one thread of each compiler, and 24 MiB for a method.

**Test.** `MemoryLimitIT`: three TLS nodes in cgroups of 512 MiB, with as many closed cut-offs as are admitted and a full table. One node gets the largest request of 17 kinds from clients that read and clients that do not,
256 viewers of 4 filters, 8 counts, 64 feed consumers and the most connections, beside stalled disks and a restart. `SlowViewerTest.watchesEndWhenTheyExceedTheirCommonQuota`, `HeapHeadroomTest` and `ResourcePlanTest` cover the parts.

| Run of the test, on 4 shared CPUs | Heap after a full collection, highest | Anonymous memory and sockets, MiB |
|---|---|---|
| 512 MiB, without the last three fixes for counts, bodies and compilers (3 runs) | 123 to 128 of 152 | 409 to 476 |
| The same with `-Xmx125m` | Exhausted by an HTTP body | |
| With `HeapHeadroom` and `-Xmx125m` | 113 of 124 | 482 |
| All fixes; a collector that keeps no soft references or dead objects | 114 of 152 | 433 |
| All fixes, on 2 CPUs | 107 of 152 | 417 |
| 1,024 MiB, all fixes | 250 of 307 | 702 |
| 1,024 MiB, with half instead of a third for cut-offs and watches | 301 of 307 | 703 |
| 4,096 MiB, 100 cut-offs and 18,841 connections, with 3/8 of the heap for cut-offs and watches | 986 of 1,024 | 2,606 |

Ten times the size would have needed more disk space than was available, so the large run has eight times (`-Dlumen.memoryLimitMib=4096 -Dlumen.phaseSeconds=15`).

**Cost.** With all partitions on a node, cut-offs get 6 copies instead of 15 at 512 MiB, 8 instead of 19 with the small profile, and 45 instead of 100 at 8 GiB. A small heap no longer holds four silent sets of the largest size.
The table is smaller by 2.3 MiB for each worker. A node of 512 MiB has no workers, and may leave a large method to the first compiler. The cost in speed was not measured.

**What remains.** The quotas of requests still add up to more than the heap that is left for them; the test, and no formula, shows that they fit.
