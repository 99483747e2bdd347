# `recover` never ended while a node without enough memory waited to join

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** The recovery included the waiting node, stalled, was aborted after 60 s, and was forced again. All partitions stayed unavailable, and the command neither ended nor timed out.

**Cause.** A recovery admitted every waiting node, because any may hold records. The command took each new epoch for progress.

**Fix.** The node that runs the recovery asks each waiting node for its record count. An empty one is left out, unless it replaces a member or its rack
loses one without a replacement. If a recovery stalls all the same, the command fails and names the node whose copy stopped.

A small node that has records still takes part: leaving it out could lose them. The operator decides, by stopping it or raising its limit.

**Cost.** One more round of requests. A waiting node that runs 0.2.0 gives no count, and is admitted as before.

**Tests.** `RecoveryOutcomeTest`; `RecoverySourceTest.mergesEvictedNodeThatHoldsTheOnlyCopy` for a waiting node with records.

**On processes.** The tester's script and its control exited with 0 in 3 of 3 runs each.
