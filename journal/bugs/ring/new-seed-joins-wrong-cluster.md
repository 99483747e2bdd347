# One new seed drew a whole new cluster into a foreign one

Status: fixed.

**Found by:** an independent tester of the ring fixes (a model).

**Symptom.** Before `init`, one of three new seeds had the address of another cluster's dead member. All three joined that cluster, and overwrote its keys.

**Cause.** A seed [accepted any sender's cluster ID](new-node-joins-wrong-cluster.md) 3 s after its start, even if other seeds had answered without one.

**Fix.** `ClusterSelector` applies that timeout only while no other seed has answered, as the manual says. The tester proposed comparing member names, but a node has no ring to
look them up in before it adopts the ID.

**Cost.** Several seeds with empty directories look like a new cluster. If no seed with a ring runs, they wait until one is restarted with a surviving member among its seeds.

**What remains.** A seed at such an address still joins the foreign cluster if it runs alone for 3 s, and the nodes that start later follow it. Separate secrets prevent that.

**Tests.** `ClusterIdentityTest.seedAtAddressOfDeadMemberStaysWithSeedsThatHaveNoRing` fails without the fix.

**On processes.** The tester's script exited with 0 in 2 of 2 runs, and its control in 1 of 1.
