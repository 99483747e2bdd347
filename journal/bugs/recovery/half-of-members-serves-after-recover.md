# Half of the members serves its old ring after `recover`

Status: fixed.

**Found by** an independent tester (a model), on processes.

**Symptom.** Of six nodes in racks of 3, 2 and 1, one node of each rack was cut off. After `recover` on the others, they kept returning an old reading. The manual named only a majority.

**Cause.** A lease needs a Paxos quorum, and the half that spans more racks is one. It sees only a crash of the others, as an [isolated majority](isolated-minority-serves-old-ring.md) does.

**Fix.** Exactly half of the members is a quorum only if the other half is within one rack, which is the case that the tie rule was made for. That half has two homes of every partition, so it is the proved limit.
Paxos and the lease keep one rule, so `recover` on any other half forces its epoch instead of waiting for votes. The new quorums are a subset of the old ones, so they intersect with those of 0.4.0.

**Cost.** If exactly half of the members fail, in two racks, the others stop serving when their leases expire, and change the ring only by `recover`. That was already so for half in three racks.

**Test.** `RingLeaseTest.isolatedHalfStopsVotingBeforeARecoveryEnds` fails without the fix.
