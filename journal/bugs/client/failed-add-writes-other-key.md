# A failed RecordList.add left a record behind

Status: fixed.

**Found by** an independent client tester (a model). After an `add` with a range beyond its buffer, a reused list wrote the new
sequence under the key that the memory had held before.

**Cause.** The record was counted before the ranges were checked.

**Fix.** `add` and `addKey` check both ranges first, and throw `IllegalArgumentException` as documented.

**Places checked.** Every caller of `reserveRecord`. The array forms, `addDeletion` and `addVersion` can fail only in it or before
it.

**Test.** `RecordListTest.failedAddLeavesNoRecord`. It failed on 0beeb8a, and passes now. The tester's script and its control each
exited 0 in 3 of 3 runs.
