# An abort dropped a copy that a recovery needed

Status: fixed.

**Found by:** an independent tester of ring changes (a model), by reading. It was then reproduced on processes of 0.2.0.

**Symptom.** Nine nodes, 3,000 keys. During `remove`, the receivers had copied everything from the leaving node when all three homes
lost their disks. The change was aborted for lack of sources, the receivers dropped their copy, and after `recover` 985 keys were absent.

**Cause.** A member dropped the partitions of other homes whenever it adopted a ring, even the abort whose reason was that those homes were gone.

**Fix.** `PartitionDropper` drops the records of a replica set only when a quorum of its homes has answered a request within one
polling interval of 1 s. It asks them because gossip shows a dead node as `ALIVE` for seconds, except to its observers. A recovery
[merges from every member](recover-discards-surviving-records.md), so it finds what was kept.

**Cost.** The drop follows a round trip later. A node that finds such records in its log after a restart connects to their homes. While those homes
have no quorum, the records keep their memory, and a value that was deleted after the partition moved is not erased from this node.

**Tests.** `RecoverySourceTest.mergesCopyOfRemovalThatWasAbortedForLackOfSources`, and the third case of `DeadNewHomeTest`.

**Also checked.** The same code drops after a final epoch, after the abort of a recovery, when an evicted node rejoins, and at a start.

**On processes.** The reproduction lost keys in its one run on 0.2.0. With the fix, it and its control, in which the leaving node survives, lost none in 3 of 3 runs each.
