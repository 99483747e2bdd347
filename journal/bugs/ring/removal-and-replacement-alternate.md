# A removal and the replacement of the same node alternated for ever

Status: fixed.

**Found by:** the simulator, in seed 155, after other changes had altered its schedule.

**Symptom.** A slow removal of a node with a lost disk was aborted every 30 s, and began again at once. The ring was joint all the time.

**Cause.** Only the nodes that receive the command know of a removal. Another proposer aborted it in favour of the disk's replacement, and a node
with the request proposed it again. The abort came before the 60 s after which a stall gets its backoff.

**Fix.** A replacement does not preempt a change that removes the same name. If that change stalls, the replacement follows its abort.

**Tests.** `StalledChangeTest.replacementDoesNotPreemptRemovalOfSameNode`, and seed 155. It was not tried on processes.
