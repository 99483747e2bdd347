# `init` created a second ring beside an existing cluster

Status: fixed.

This file also covers `init-creates-second-cluster`.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** `init` succeeded on a joiner or a replaced disk that had met its cluster over UDP, but not fetched the ring over TCP. Saved keys
read as absent there, and writes that were saved there never reached the cluster.

**Cause.** `init` was refused only by a node that held a ring.

**Fix.** It is also refused once gossip has shown a cluster ID. The ID is recorded before any node of that cluster enters the view, so a founder
list with such a node is always refused. The exception is the ID that the same disks would get again: an `init` whose ring was lost in a crash can be repeated.

Not built: a confirmation by every founder. It would matter only if a founder met another cluster in the milliseconds before gossip told the others,
and an `init` just before that meeting has the same result.

**Cost.** To reuse the addresses of a cluster for a new one, all its nodes must stop before the new ones start.

**Tests.** `ClusterIdentityTest`.

**On processes.** Both of the tester's scripts and their controls exited with 0 in 3 of 3 runs each.
