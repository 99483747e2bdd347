# After a rebalance had moved a partition, a graceful stop committed nothing

Status: fixed.

**Found by** an independent tester (a model), in the fix of [stale-commit-skips-records](stale-commit-skips-records.md). After a topic grew, a stop left 200 stored records uncommitted. They expired, and both tasks reported them as lost.

**Cause.** Connect keeps a revoked partition in `currentOffsets` after every revocation, and a stopping task is asked for all of them. The sink returns no offset unless each requested partition has a backlog.

**Fix.** `close` removes the revoked partitions from `currentOffsets`, as Connect does for lost ones. The stop then asks only for assigned partitions.
Connect also filters `lastCommittedOffsets` by that map, so a stale entry of an interrupted revocation is not committed. The rule "all partitions or none" is unchanged.

**Rejected.** Removing the entries of `lastCommittedOffsets`: Connect copies them before `preCommit`, and adds them again after `close`. Committing nothing only if that map has one: an interrupted revocation would still cost the last commit.

**Cost.** The sink now changes one private field of Connect. Versions 3.6.0 and 4.3.1 have it; a task does not start without it.

**Test.** `SinkRebalanceTest.stoppingTaskCommitsItsPartitionsAndNoRevokedOne`. It replaces `stoppingTaskCommitsNothingIfItIsAskedForARevokedPartition`, which asserted this bug, and still checks that the revoked partition's offset stays.
