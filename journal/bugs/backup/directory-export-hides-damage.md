# `export --directory` hid the damage of a log after one start of its node

Status: fixed.

**Found by** an independent tester (a model). It exported 29,000 of 30,000 records, and exited with 0.

**Cause.** A start stores the damage as known, which means only that the new disk ID has lost nothing. The reader took that for no damage.
The start also removes the traces of a lost tail or segment.

**Fix.** Such a loss is stored too, as an empty range, which release 0.4.0 reads and keeps. Known damage is reported unless the stored ring has
the directory's disk ID as a member that has finished joining. A marker file was rejected: it is not atomic with the identity, and a node would have to remove it.

**Test.** `DirectoryDamageTest`.

**Cost.** A directory that was once damaged and repaired is reported again if it later leaves the ring. A tail that a start of 0.4.0 has erased stays unknown.
