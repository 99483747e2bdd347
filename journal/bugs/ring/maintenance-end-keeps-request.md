# `maintenance --end` left an interrupted `--for` pending

Status: fixed.

**Found by:** an independent tester of the operator's tools (a model), by reading. It was reproduced in the simulator, not on processes.

**Symptom.** The window of an interrupted `maintenance --for` appeared after a later `--end`.

**Cause.** A seed keeps a request for 10 s. A request that the ring already satisfied did not replace it.

**Fix.** Such a request cancels the pending one of that name. A request on another seed, or one that an acceptor already holds, can still take effect,
like any operation without a reply.

**Test.** `OperatorReplyTest.endOfMaintenanceCancelsAPendingWindow` failed before the fix, and passes.
