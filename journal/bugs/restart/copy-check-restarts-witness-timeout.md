# A restarted receiver never voted beside a dead co-replica

Status: fixed.

**Found by** the developers (models), in two new random seeds.

**Symptom.** A node restarted while one co-replica was dead, and a blocked removal or eviction would have given it partitions. It stayed `VERIFYING` for good.
The third home waited for it after a restart of its own.

**Cause.** The start and each copy check poll different witnesses through `StartupCheck.pollWitnesses`, which discarded the silence of every witness outside the polled set.
The proposers repeat their checks, so the dead co-replica's timeout never expired.

**Fix.** A member's copy check discards no time.

**Test.** `EvictionTest.receiverThatRestartsBesideADeadCoReplicaVotesDuringItsCopyChecks`. It was not run on processes.
