# A started snapshot made the intact node give up its disk

Status: fixed.

**Found by** an independent disk tester (a model). An old block-level snapshot ran for 2 s beside its original. At the next
reconnect, the original took a new disk ID. With one more node dead, every read was `UNAVAILABLE`.

**Cause.** The commit in any run's datagram was evidence against every other run, and was compared with the commit that the other
run had recovered at its start. That assumes that runs never overlap. The snapshot's commit is one that the original made itself.

**Fix.** In `Peer`, a run's datagrams are no evidence against the last run that voted before it appeared, until it has voted too.
They stay evidence against every other run.

**Options that lost.**
- *Discard the evidence of a run that is found rolled back*, as the report suggests. Only a witness finds that. By reading, any
  other node that gets a datagram from the snapshot would still expose the original.
- *Never judge an admitted run again.* A node that shares no partition has admitted none.

**Places checked.** The stored evidence in `Witnesses` comes only from runs that the node accepted as intact, so it is unchanged.

**What remains (E17).** A copy that a witness accepts, because no later commit has been witnessed, looks like a restart. It may
acknowledge writes that the original lacks, so the original still gives up its ID. That is the safe outcome.

**Test.** `StartedSnapshotTest` fails without the fix on 3 and on 30 nodes, and passes with it. The tester's script and its control
each exited 0 in 3 of 3 runs.
