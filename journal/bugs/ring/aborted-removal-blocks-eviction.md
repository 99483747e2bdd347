# An aborted removal delayed that node's eviction by an hour

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** After `remove` and `abort-change`, the node died, and was not evicted. No log named a reason.

**Cause.** An operator's abort gave every changing member a backoff that covers evictions. The planner dropped a delayed eviction silently.

**Fix.** A removal is never retried, so its entry now has a delay of 0. The entry remains, because it is what fails the waiting command on any node.
The format is unchanged. An aborted eviction and a stalled removal still delay the eviction, which would repeat the same copy, and that is now
logged as "A ring change is blocked".

**Cost.** If the removal of a node that is already due for eviction is aborted, the eviction begins at once, and needs an abort of its own.

**Tests.** `FailedNodeTest.evictsNodeWhoseRemovalWasAborted` and `reportsEvictionThatItsAbortDelays`. Both fail without the fix.

**On processes.** The tester's script and its control exited with 0, three times each.
