# Half of the members serves its old ring after `recover`

Status: open. 0.4.0 has it too.

**Found by** an independent tester (a model), on processes.

**Symptom.** Of six nodes in racks of 3, 2 and 1, one node of each rack was cut off. After `recover` on the others, they kept returning an old reading. The manual named only a majority.

**Cause.** A lease needs a Paxos quorum, and the half that spans more racks is one. It sees only a crash of the others, as an [isolated majority](isolated-minority-serves-old-ring.md) does.

**Not fixed.** The manual and the known issues now name this case. It is no proved limit, because no promise requires that half to serve. A lease could require a strict majority, but a node without a lease casts no Paxos vote.
So the choice between an ordinary and a forced recovery would have to change too, or `recover` on that half would wait forever. That is from reading the code; it was not tried.

**Test.** `OpenBugsTest.isolatedHalfServesOldRing` shows it.
