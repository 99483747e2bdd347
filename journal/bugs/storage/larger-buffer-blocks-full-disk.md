# A larger commit buffer made a full disk refuse every write

Status: fixed.

**Found by** an independent storage tester (a model), as a regression of [the small profile's larger buffer](../replication/repair-exceeds-ten-minutes.md). After an upgrade on full volumes, overwrites and deletes got `OVERLOADED`.

**Cause.** The cleaning reserve includes one commit buffer, and the segments had been allocated for a smaller one.

**Fix.** A start on a full disk halves the buffer, down to 1 MiB, until the segments leave space for overwrites (`SegmentPool.fitConfig`).
That also applies to the default profile, whose buffer grows with the machine's memory.

**Cost.** The smaller buffer, with its smaller steps of repair, stays until the next start.

**Test.** `CapacityTest.fullDiskTakesOverwritesAfterARestartWithALargerCommitBuffer`.

The script of the tester and its control were each correct in 6 of 6 runs.
