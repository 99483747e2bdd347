# A rejoining node's rejected value replaced the one on all three homes

Status: superseded by [majority-value](../../decisions/majority-value.md) from feature level 4 on.

**Found by** an independent tester of the core (a model), on processes. A write of y timed out on an isolated node, which was then evicted. x was saved
with the same sequence on all three homes, and the retry of y got `CONFLICT`. After the node had rejoined, all 48 keys read y.

**Cause.** A joiner keeps its records, and y had the earlier receive time. [Deferred copies](conflict-applied-during-join.md) cover only writes
during the joint epoch.

**Fix.** While two old homes remain, no other node's value replaces one that they hold for the same sequence (`ConflictRule`).

- A new home that has records first pulls from one old home, whose values win every conflict. That pull is keyed, because a plain fetch omits a
  value with a later receive time. The ordinary copy follows, so sources that disagree are still merged by receive time.
- A read prefers the old homes' values, or its write-back would spread y before the copy. So does a cancelled reset, which rewrites the highest record.
- In a recovery, such a replica set takes only higher sequences and missing keys from other members. A set that lost its quorum merges as before.

**Not chosen.** Dropping the joiner's records destroys what `recover` needs if the sources die during the copy. Letting every source win makes
the last one decide, also against a value that two old homes hold.

**Cost.** A new home with records, as after a rejoin or a restart during its copy, compares each replica set once more, and both sides hash its
records. The time was not measured. No format changes. The rule first needed feature level 3, and [now applies below it too](old-coordinator-conflict-during-copy.md).

**Limit**, by reading. If x is first written after that pull, the joiner is a home that lacks x, so y still wins, as the manual says of a timed-out write.

**Tests.** Four tests of `ConflictRuleTest`: the copy, a read, a cancelled reset and a recovery. Each fails without the fix. The tester's script and
its control each passed 3 of 3 runs.
