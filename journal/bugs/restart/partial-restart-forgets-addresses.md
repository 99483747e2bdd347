# After partial restarts, the cluster did not form without its seed

Status: fixed.

**Found by:** an independent tester of the core (a model).

**Symptom.** The only seed never returned after a power failure. Each replica set ran alone for 10 s. When all nodes then started, the two groups never met.

**Cause.** A node replaced its stored addresses with those that gossip had supplied in the current run.

**Fix.** While a selected member has no known address, the stored ones stay after the known ones, up to twice the number of selected members.

**Tests.** `PartialRestartTest`.

**On processes.** The tester's script exited with 0, once.
