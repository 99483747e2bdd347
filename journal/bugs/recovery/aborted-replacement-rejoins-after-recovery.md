# An aborted replacement of a recovery's survivor replaced later writes

Status: fixed. Since [returning-directories](../../decisions/returning-directories.md), these checks apply only to unconverted directories.

**Found by** an independent tester of the operator's tools (a model), by reading, and reproduced in the simulator. A replacement copied records, and adopted its abort.
The member returned, and was the only survivor of a recovery before it had caught up. The replacement later rejoined, and its records replaced saved ones.

**Cause.** The replacement's stored ring names the member, so the member counted as the origin of its records.

**Fix.** [The origin is found by disk ID](damaged-given-up-disk-rejoins.md). A copy of the member's directory does have that origin, so `last-joiner` records its join.
After an aborted join, it is refused if a missed recovery has merged its origin. After a recovery of other partitions it still rejoins.

**Cost.** One metadata value of 8 bytes for each join.

**Limit,** from reading. A copy that waits outside the ring can fetch newer versions with the deletes. Without a join, these still count as its origin's records.

**Test.** `DirectoryOriginTest.abortedReplacementOfTheSurvivorIsRefused` fails without the fix, for an empty directory and for a copy.

**On processes.** An independent tester of the recovery fixes (a model) reproduced it before the fix: 425 to 795 of 4,000 keys returned the earlier record.
With the fix, the directory was refused with exit code 3 in 3 of 3 runs of that script. All keys kept the later record, also in the control, where an empty directory joined.
