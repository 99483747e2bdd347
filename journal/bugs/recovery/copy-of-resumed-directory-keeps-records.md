# A copy of a directory that had stored its own replacement keeps its records

Status: fixed by [returning-directories](../../decisions/returning-directories.md).

**Open, with no attempted fix and no test, for lack of time. Found by** an independent tester of the release (a model), once on each of two builds; the control passed.

A recovery by release 0.2.0 replaced a paused node, which resumed and exited. After the upgrade, a copy of its directory replaced all 1,000 later writes.

**Probable cause.** The stored ring no longer has the directory's disk as a member, so `PartitionDropper.prepareAdoption` finds no origin, and skips the discard.
