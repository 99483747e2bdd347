# `cluster start` added a removed node again

Status: fixed.

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** After `remove`, and the deletion of the node's directory, `cluster start` made the node a member again.

**Cause.** It started every stopped node, and relied on the removed disk ID to make that one exit.

**Fix.** Unless it is named, a node without data files starts after the others, and only if their ring does not record its name as removed.

**Tests.** `CommandLineIT.removesTheSeedNodeForGood`, which gained these steps.

**On processes.** The tester's script exited with 0, once. The new steps were not run on the old code.
