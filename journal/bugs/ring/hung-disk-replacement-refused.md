# The replacement of a node with a hung disk exited

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** A node was `DOWN` with a hung fsync. Its replacement exited with "The name belongs to a live node". In the 2 s before that exit the
replacement became final, so the old node exited too.

**Cause.** `Eligibility` took a handshake for proof of a live member, while the proposers use the gossiped state. And a node that had decided to stop
still reported its copy.

**Fix.** `Eligibility` does not refuse the name of a `DOWN` member. The two views can still differ for a moment, so a stopping node also gossips no
copy report (`NodeLifecycle`), and the change is aborted once that node is `DOWN`. That covers every cause of a stop.

**Cost.** A joiner that is stopped after its copy, but before the final epoch, must report again after its restart.

**Tests.** `FailedNodeTest.replacesRunningNodeWhoseDiskHangs` and `joinDoesNotBecomeFinalOntoStoppingNode`. Both fail without the fix.

**On processes.** The tester's script and its control exited with 0, three times each.
