# `remove` did not find a joiner that gossip had forgotten

Status: fixed. The rest needed release 0.2.0, which [version-fence](../../decisions/version-fence.md) keeps out.

**Found by:** the developer (a model) who fixed [the case of a briefly dead joiner](removed-dead-joiner-rejoins.md).

**Symptom.** After 60 s as `DOWN`, a node that had not completed its join was unknown. `remove` failed, or exited with 0 if the name had been removed
before, and the node joined on its return.

**Cause.** A removal needs the disk ID, and only gossip had it.

**Fix.** When such a disk has been `DOWN` for 30 s and no other change is active, a new epoch records it among the former members, with the
transition `JOINING`. `Ring.getFormerMembers` omits these entries, so they affect nothing but a removal. Gossip forgets no node during a ring change or
for 30 s after it, so that the proposers have time. Release 0.2.0 would take such an entry for a removed member, so it needs feature level 3.

A later disk of the same name replaces the entry, and a full history drops these entries first. A node that fails again and again with a new
directory therefore cannot displace the records of removed disks.

**Rejected by reasoning.** Recording only at an abort misses a node that was never admitted. A list in memory is lost in a restart. Removing a name
instead of a disk would also keep out a new machine of that name.

**Cost.** One epoch, in which no partition changes, for each such disk. A disk is still forgotten if no epoch can be chosen in those 30 s.

**Tests.** `OperatorReplyTest.joinerThatGossipHasForgottenJoinsUnlessItIsRemoved` and `removesNodeThatDiedWhileItWaitedForAnotherChange`. Both fail without the fix.

**On processes.** A joiner was killed in its joint epoch. 100 s later, after gossip had forgotten it, `remove` exited with 0, and the restarted node exited with 3 (one run).

## Below feature level 3

**Fix.** An upgraded node keeps such a disk in its gossip table until 30 s after the level has risen, if no other entry has its name. `DOWN` entries are not part of the digest, so
they cause no traffic with nodes that have forgotten them. `OperatorReplyTest.removesLongDeadJoinerDuringAnUpgrade` has the steps of the former expected failure. It was not run on processes.

**Cost.** The seed's `status` lists that node until it is removed, or the upgrade ends.

**Still open.** A seed that runs 0.2.0, or has restarted, does not know the disk (`OpenBugsTest.forgottenJoinerCannotBeRemovedDuringUpgrade`). No fix covers a joiner that died while all nodes ran 0.2.0,
because none keeps its disk ID. An entry in the ring would cover the rest, but by its source, the `status` of 0.2.0 would list the node as `REMOVED` although it can still join.
