# A delete that was answered `SUPERSEDED` erased nothing

Status: fixed.

**Found by** an independent tester of the core (a model), on processes.

**Symptom.** After writes of sequences 5 and 6, a delete up to 5 got `SUPERSEDED`. 630 s later, all three homes still had the value of sequence 5 in their files.

**Cause.** `RecordStore` requested an erasure, and recorded the delete for co-replicas, only for a tombstone that it stored.

**Fix.** It does both also for a client's tombstone that a reading supersedes. A superseding tombstone or an earlier reset has had its own erasure.
Repair never triggers it, so no erasure causes another one.

**Cost.** Such a delete costs the same log rewrites as any other, also if a client, an import or the Kafka sink repeats it.

**Test.** `ErasureTest.supersededDeleteErasesTheEarlierValue` fails without the fix. The tester's script was correct in 3 of 3 runs, and so was its control.
