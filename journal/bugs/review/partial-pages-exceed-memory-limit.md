# With many value sizes, the table's resident memory was twice its counted size

Status: fixed.

**Found by** an independent tester (a model). With 56 size classes, a table of 118 MiB made the process grow by 230 MiB.

**Cause.** Each class got huge pages from its second page on. Those are resident as a whole, while only their allocated chunks are counted.

**Fix.** Only eight classes of up to 32 pages get huge pages. The uncounted memory is so at most 16 MiB, which the plan's runtime part covers, plus 1/32 of the larger classes.

**Test.** `PagePoolTest.fewSmallSizeClassesGetAHugePage`. The tester's script exits with 0, with a growth of 143 MiB.

**Cost.** The first 64 MiB of each further class stay in small pages, with more TLB misses. Not measured.

**Rejected on paper.** A threshold alone: it would take the huge pages from a small table with one value size, which is the common case.
