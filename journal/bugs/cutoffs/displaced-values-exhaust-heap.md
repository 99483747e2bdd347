# One valid batch exhausted the heap of nodes with open cut-offs

Status: fixed.

**Found by** an independent tester (a model). With three open cut-offs, a batch of 1-byte values over values of 65,000 bytes ended one node after another with `OutOfMemoryError`.

**Cause.** Admission counted the incoming bytes. `OpenRule` copies each displaced record to the heap and into the commit, once for each cut-off. The commit buffers so grew to 512 MiB outside the plan, and never shrank.

**Fix.** `DisplacementLimit` lets one batch displace a quarter of the commit buffer, which is what clients' writes leave of it.

- `ReplicaWriter` and `RecordReceiver` apply a larger batch in parts, across commits. A write that meets its deadline or a new epoch between two parts is answered `NOT_VOTING`, because `OVERLOADED` says that nothing was applied.
- A parallel phase takes only as many records as fit if each displaces the table's largest. It leaves the other frames to the event loop.
- Without an open cut-off, the check is one null test for each batch. With one, keys are looked up in advance only if the largest record makes that necessary.

One record is never split, so 100 unclosed cut-offs and one value of 64 KiB still make a commit of 6.4 MB.

**Tests.** `DisplacedRecordsTest` and `ParallelAccessTest.refusesAWriteThatMightDisplaceTooManyBytes`. The tester's script exits with 0.

**Changed test.** `CutoffTrapTest.displaceDuringClosing` needs 8 MB of records in the backlog at once, and its mutant survived the parts. Its nodes now have a real node's commit buffer; its workload and assertions are the same.

**Cost.** Such a write takes several commits, and the writes behind it wait. Once a node has stored a value of many KiB, it writes on one thread while a cut-off is unclosed, until its next start. Not measured.

**Rejected on paper.** Refusing the excess records would report a full home to the coordinator. Applying the whole frame again until it fits would never end if its conflicts alone exceeded the limit.
