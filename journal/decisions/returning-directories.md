# A returning directory merges, or is suspect

Status: current.

## Problem

Until 0.3.0 a router guessed a write's generation, so a recovery that lost a key restarted it at generation 0. A directory that
returned afterwards could outrank later writes. The defence was to refuse or discard such records. That made six lost-data entries:
the discard hit last copies, and the rings of 0.2.0 did not show every recovery.

Now the writer names the generation, and a merge of any two states is safe. That holds only for records that no earlier
release's recovery has lowered.

## Decision

- **A commit of format 3 marks a converted directory.** A metadata key would be simpler, but damage that loses the stored ring can lose
  that key too, and such a directory was one of the entries. Every commit header has the format.
- **A converted directory that has missed a recovery writes its records back** (`RecordWriteBack`), except those of partitions
  whose home it has remained. Until a quorum has them, it neither drops them nor exits. The marks are stored with the ring.
- **An unconverted one runs the checks of 0.3.0** (`SuspectRecords`), plus a rule for rings below level 3. A hit exits with code 3.
- **Every drop is logged.** Release 0.2.0 can no longer open the directory, so unlogged drops and their urgent log retirement are deleted.

## Changes to the first design

| First design | Built | Why |
|---|---|---|
| Write back after any missed ring change | Only after a missed recovery | Every other change copies from a quorum, so the homes have each acknowledged write. Each evicted node would have sent its data three times for nothing, and a full home would have delayed its drop, and so its erasure. |
| Write back just before the drop | At once, also the partitions that the node regains | A node outside the ring drops only after 3 minutes, and one whose name is taken never does. |
| Unconverted directories write back too | They never do | If one has missed a recovery, the affected records are suspect. If not, it has nothing to add. And its log may hold partitions that 0.2.0 dropped only in memory; a write-back would spread keys that were lowered since. So all write-backs run at level 4, where a home never replaces a value of an equal version. |
| A replaced directory always takes a new disk ID | Only if it must write back, is at its successor's address, or has records of partitions without a quorum | It would otherwise displace a successor that is only restarting (`ReplacedDiskTest`). |
| Only a node outside the ring is suspect below level 3 | Also a member's partitions that moved away in epochs that it missed, if a disk was given up meanwhile | 0.3.0 dropped them, and V5 forbids that without an operator. |

## Deletes

A tombstone outranks the versions up to its own, so a write-back does not store a deleted value on a home that has the tombstone,
and the drop erases it from the returning disk. `MissedRecoveryTest` searches all files for it.

A version that the recovery lost can be above a later `delete(key)`, which covers only what it read. That reading returns with its directory.
Skipping records that were received before a tombstone was considered: repair would spread them anyway once the node is a home, and the result would
depend on clocks and on the order of merges. The manual gives the remedy, a reset or an erased directory.

## Wrong guesses

- I expected `WRITE_BACK` to be harmless. It replaced a saved value of an equal version by the returning one, which was received earlier.
  The new test showed that in 14 cases, until [the majority rule](majority-value.md) landed.
- I planned a rule for whether a node had seen a handover. It needed stored state for every ring change; the recovery marks already exist.
