# `remove` did not remove a joiner that was down

Status: fixed.

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** A node died during its join. `remove` failed with "no node named", or exited with 0 if the name had been removed before. The node joined on its return.

**Cause.** An abort records the joiner nowhere, and the removal skipped `DOWN` nodes outside the ring.

**Fix.** `ClusterSnapshot.findNonMembers` includes them.

**Tests.** `OperatorReplyTest.removesJoinerThatDiedDuringItsCopy`.

**Not covered.** Gossip forgets a node outside the ring after 60 s of `DOWN`. That case has [a fix of its own](forgotten-joiner-not-removed.md).

**On processes.** The tester's script and its control exited with 0, once each.
