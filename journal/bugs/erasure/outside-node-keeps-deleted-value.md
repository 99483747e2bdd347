# A waiting replacement, or a node restarted outside the ring, kept deleted values

Status: fixed.

**Found by:** a developer (a model), by reading the code for [aborted-joiner-keeps-deleted-value.md](aborted-joiner-keeps-deleted-value.md).

**Symptom**, in the simulator. After 600 s outside the ring, where no delete reaches them, both kinds of node had their records in their files.

**Cause.** A replacement never dropped its records. A disk that starts outside the ring is never verified, so it could not commit, and an erasure needs commits.

**Fix.** A replacement drops its records like any node outside the ring, but its 3 minutes count only while all co-replicas of the replaced member are alive and vote.
Its copy may be one of two, and that time lets repair make another. Once a quorum of homes has answered with no newer ring, the node enables its commits.
The disk stays unverified, so it asks its witnesses before it votes.

**Cost.** A replacement that joins later copies everything. After that first commit, a copied directory can no longer be declared as moved.

**Undone for replacements,** because that part [lost data](../ring/waiting-replacement-drops-second-copy.md). A replacement keeps all its records until it joins. It now [fetches their deletes](full-node-keeps-deleted-value.md).

**Test.** `AbortedJoinerTest.erasesItsRecordsAfterRestartOutsideTheRing`. It fails if commits stay disabled. Not run on processes.
