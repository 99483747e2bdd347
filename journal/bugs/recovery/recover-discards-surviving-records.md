# `recover` discarded records that had a surviving copy

Status: fixed.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** The only surviving directory had taken a new disk ID, and another node waited to join its rack. `recover` exited with 0, and 4,998 of 10,000 keys were absent.

**Cause.** A recovery merged only from a partition's old and new homes. The surviving directory was neither for the half that went to the other node.

**Fix.** Each home of a recovered partition pulls from every member that is not given up (`RecoverySources`), and the epoch fence admits
such a pull in a recovery. Joining members alone would not do, because a member may keep [an aborted copy](abort-drops-partial-copy.md).
The puller lists no versions to a source that is no home, so an empty one costs one request.

A member that neither joins nor is a home is skipped once it has been `DOWN` for 15 s, and if it runs 0.2.0, which keeps no such records.

**Cost.** Each recovering home contacts every member in turn, and a live member that it cannot reach stalls the recovery. A joining node that runs
0.2.0 refuses the pull of a partition that is not its own, and a home that runs 0.2.0 keeps the bug.

**Tests.** `RecoverySourceTest`. Every thirtieth simulator seed now gives the surviving directory a new disk ID, and adds a joiner to its rack.

**On processes.** The tester's script and its control exited with 0 in 3 of 3 runs each. Without the fix, seed 60 now fails P2; seeds 30, 90 and 120 pass. A recovery beside 0.2.0 nodes was not run.
