# A waiting replacement erased one of only two copies

Status: fixed.

**Found by:** an independent tester of the storage and membership fixes (a model). It was a regression of [an erasure fix](../erasure/outside-node-keeps-deleted-value.md), and was never released.

**Symptom.** One home was full, so 15,085 of 30,000 saved keys had two copies. One of those was in a copied directory that waited to replace its member,
and dropped its records after 3 minutes. After the loss of the other disk and `recover`, those keys were absent.

**Cause.** The drop assumed that repair makes a further copy within 3 minutes while the other homes vote. A full home votes, but repair cannot fill it.

**Fix.** That part is undone: a node keeps its records while the ring has a member of its name. A safe drop needs evidence that both other homes have
each record or a later version. Digests do not give it under live writes, and a comparison of all versions was not tried.

**Cost.** A waiting replacement again kept deleted values, until [a fix that drops nothing](../erasure/full-node-keeps-deleted-value.md).

**Checked,** by reading. The other drops do not rely on repair. A write during an aborted join also had a quorum of the old homes. An evicted node or an old home
drops only after a completed ring change, in which the new home has pulled from two old homes.

**Test.** `WaitingReplacementTest.keepsItsRecordsAndJoinsLater` fails without the fix.
The tester's script and its control each read all keys in 3 of 3 runs.
