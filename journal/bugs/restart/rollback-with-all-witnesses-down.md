# A rolled-back disk votes while all its witnesses are DOWN

Status: open, as a limit with the proof below.

**Found by** an independent reviewer (a model): the guarantees stated it, but no test or known issue did.

**Symptom.** A and C save a write that B misses. A's disk is rolled back, C is off, and A and B start. Once C is `DOWN`, they return the earlier reading.

**Proof that no protocol avoids it.** In a second execution the write is never sent, all nodes lose power at the time of the snapshot, and C never returns. A's and B's disks hold the same bytes in both,
they start at the same time, and no message of C arrives in either. So they behave alike. The second execution is a crash of all nodes and the loss of one, after which P2 requires the saved writes to be readable.
So they answer the first one too. Only state outside the rolled-back disk could differ, such as a hardware counter. An option to wait for C would give up P2, so none was added.

**Test.** `OpenBugsTest.rolledBackDiskVotesWhileItsWitnessIsDown` is expected to fail. In its control C runs, and the read is right.
