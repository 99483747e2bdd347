# During an upgrade, a conflict in a ring change replaced the saved value

Status: superseded by [majority-value](../../decisions/majority-value.md). What was open needed release 0.2.0, which [version-fence](../../decisions/version-fence.md) keeps out.

**Found by** an independent tester of the core (a model): one key in 202,000 checked operations on a mixed cluster, during a removal. The README admitted this only for homes that all run 0.2.0.

**Cause.** A 0.2.0 coordinator does not [defer its copies](conflict-applied-during-join.md), so the receiver stores the rejected value y before it has copied x. If y has the higher hash:

1. The copy keeps y if the receiver or the sources run 0.2.0, or if both values have the same receive second. Repair then spreads y, unless an upgraded home has x from an earlier second.
2. A read through 0.2.0 that counts the receiver's vote writes y back. A 0.2.0 home accepts that always, and an upgraded one did so within the same second.

**Fix.**

1. Below feature level 3, an upgraded receiver always [adopts the values of one old home](rejoin-replaces-saved-value.md) first. There is no keyed hash at that level, so it lists its versions with the lowest rank,
   and a source of either release sends its own. This also covers a rejoin during an upgrade. Constructed hash collisions stay uncovered until level 3.
2. While a partition moves, an upgraded home keeps its value against a write-back from 0.2.0.

**Reproduction**, on processes with real 0.2.0 nodes. A fourth node with 60 ms per fdatasync joins three. The leaving home coordinates conflicts for old keys, and for keys saved just before.
A third of the keys is read during the copy, and a third after it, with one home paused. Then all nodes are upgraded, and the keys with y are counted. One run for each cell, four in the first row.

| Coordinator | Staying homes on 0.2.0 | Receiver | Lost before the fix | Lost with the fix |
|---|---|---|---|---|
| 0.2.0 | 0 | upgraded | 0, 0, 75 and 111 recent keys | None |
| 0.2.0 | 1 | upgraded | 77 recent keys | 31 recent keys, all read during the copy |
| 0.2.0 | 2 | upgraded | 126 recent keys, and 316 old ones that were read | 38 recent and 161 old keys, all read during the copy |
| 0.2.0 | 0 | 0.2.0 | Not run | 40 recent keys |
| 0.2.0 | 1 | 0.2.0 | Not run | 110 recent keys |
| 0.2.0 | 2 | 0.2.0 | Not run | 148 recent and 481 old keys |
| upgraded | 2 | 0.2.0 | Not run | None |

In the first and fourth rows, the copy ended while the reads ran. A 0.2.0 Java client has the same coordinator code; it was not run. The first script paused no home and sent each conflict later, and lost keys only with 0.2.0 on every node.

**What stays open.** In each remaining case, 0.2.0 code on a home keeps y. The upgraded homes then see the state that a home which had missed x leaves, for which
[no exact rule exists](conflict-replaces-saved-value.md), and they [cannot change that home's value](mixed-conflict-never-converges.md). Two remedies were rejected by argument:

- A receiver that gives 0.2.0 no vote before its copy ends would prevent the reads. But every such request would fail while one home is down, or when two homes change.
- Refusing ring changes during an upgrade leaves two copies after a failure, and a 0.2.0 node can propose the change anyway.

**Cost.** During an upgrade, a copy lists each version once more. In a joint epoch, a read through 0.2.0 can fail for a key whose homes hold two values of one sequence. No format changes.

**Tests.** `ConflictRuleTest.copyDuringAnUpgradeReplacesTheConflictsThatItsNewHomeGot` and `writeBackOfAnOldCoordinatorReplacesNoValueInAJointEpoch` fail without the fix.
`OpenBugsTest.conflictThatAnOldReceiverKeptReplacesTheSavedValue` is expected to fail. It runs no 0.2.0 code, and starts from the state that such a receiver leaves.
