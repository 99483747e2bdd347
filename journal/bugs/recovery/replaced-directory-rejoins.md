# A replaced directory rejoined with its records at its successor's address

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

**Found by** an independent tester of the operator's tools (a model), on processes. The manual said that such a node exits.

**Cause.** It takes a new disk ID on purpose: [a machine that is rolled back](../../decisions/ring-change-liveness.md#replaced-disks) to before its replacement looks the same, and its successor is gone.
But it kept its records, which [lost data](given-up-disk-rejoins-after-upgrade.md) if the replacement was a recovery of release 0.2.0.

**Fix.** The node drops all records, and takes the new disk ID only when that is durable, because the new ID hides their origin from a later start.
A copy of a replaced directory already has a new ID, and drops them in the commit that stores the ring. A node that must not adopt the cluster's ring drops nothing, and exits.

**Not changed.** The node still joins, and replaces its successor as an empty directory at that address would. An exit would leave a rolled-back machine down until an operator acts.
So the tester's script, which expects an exit, still reports the start; the manual now describes it.

**Cost.** Such a node copies all its partitions again, and a later recovery cannot merge its old records.

**Test.** `MissedRecoveryTest.diskThatAnUnmarkedRecoveryReplacedRejoinsWithoutItsRecords` fails without the fix, also with a copy, and with a power loss directly after the new disk ID.
