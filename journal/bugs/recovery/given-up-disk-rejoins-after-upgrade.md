# A disk that a recovery of release 0.2.0 had given up rejoined after the upgrade

Status: fixed by [returning-directories](../../decisions/returning-directories.md).

**Found by** an independent tester of the operator's tools (a model), on processes.

**Symptom.** 0.2.0 recovered two lost disks with replacements. At feature level 3, a key was reset and written. One of the old directories started at its successor's address,
rejoined, and its record from before the recovery replaced the saved reading on all homes.

**Cause.** `Eligibility` knew a recovery only by the end mark that 0.3.0 adds. So the disk counted as replaced, and
[a replaced disk kept its records](replaced-directory-rejoins.md) under a new disk ID.

**Fix.** `Eligibility.hasUnmarkedRecovery` also accepts the evidence that 0.2.0 leaves: a member of the disk's stored ring is `LOST`, or is `REPLACED` after a forced epoch.
The node then exits and keeps its files. That also stops a disk that was evicted and off. If the ring has no evidence, the replaced disk rejoins without its records.

| Rejected | Why |
|---|---|
| Count every forced epoch | A recovery that is in progress, or was aborted, may still need the records of an evicted disk. |
| Refuse an evicted disk after any replacement | Every such node would need an operator, also in clusters that never had a recovery. |

**Cost.** After an aborted forced recovery and a later replacement, a disk that was evicted and off during both exits needlessly.

**Open.** An unforced recovery of 0.2.0 in which each lost node has a successor of its name leaves the same ring as plain replacements. A disk that was evicted and off then keeps its records.
`OpenBugsTest.evictedDiskReplacesLaterWriteAfterAnOldNodeEndedTheRecovery` shows that; it now has 9 nodes, because the forced recovery of 6 is fixed.

**Tests.** `MissedRecoveryTest.evictedDiskDoesNotReplaceWritesAfterAnUnmarkedRecovery` and `diskThatAnUnmarkedRecoveryReplacedRejoinsWithoutItsRecords` fail without the fix.
The tester's script was correct in 3 of 3 runs, and so was its control.
