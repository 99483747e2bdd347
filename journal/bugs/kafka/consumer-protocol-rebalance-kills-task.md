# With group.protocol=consumer, a rebalance killed the task

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. A task that gave up idle partitions failed with `UnsupportedOperationException`.

**Cause.** Connect keeps the new consumer's unmodifiable map of committed offsets, and changes it at the next revocation.

**Fix.** The protocol is refused, in the connector's and in the worker's settings, and the manual no longer advises it. Forcing a commit at each revocation would not cover lost partitions or a failed commit.

**Cost.** A connector with that setting must remove it.

**Tests.** Both refusal tests of `ConnectRequirementsTest`.

**Results.** The script and its control passed 3 of 3 runs each. The unit tests fail with the fix disabled.
