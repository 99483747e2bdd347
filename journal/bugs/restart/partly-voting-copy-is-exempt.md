# A copy of a disk that voted on some replica sets was no evidence against its original

Status: fixed.

**Found by** an independent tester of the membership fixes (a model), by reading. It was not shown on processes.

**Cause.** [The exemption of the original](snapshot-discredits-intact-node.md) ended only when the copy gossiped that it votes, which means on all its replica sets. Until then,
only the homes that had accepted its handshake could expose the original.

**Fix.** The exemption ends when the copy is verified, which precedes its first vote.

**Test.** `PeerTest` fails without the fix.
