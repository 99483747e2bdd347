# After an aborted recovery, an interrupted reset erased later readings

Status: fixed. Since [versions](../../decisions/versions.md), only release 0.3.0 starts seals.

**Found by** an independent core tester (a model). All nodes crashed during resets, and two homes stayed down while a recovery began and was aborted. One returned, and sequence 101 was saved.
When the other returned with its reset markers, up to 26 of 120 keys were absent. The cause is in no release.

**Cause.** The surviving home removed its seals when the recovery began, so that they would not block the copy. A seal is a Paxos vote, and the abort made the old quorum valid again.

**Fix.** Such a seal blocks no copy during the recovery, and is removed with the ring that completes it, in the same commit.

**Test.** `ResetSealTest.recoveryRemovesASealOnlyWhenItCompletes` failed before the change. It also restarts the survivor during a recovery. The tester's script, which showed the bug in 3 of 5 runs, and its control passed 3 of 3 runs each.

**Other leads on seals**, from an earlier tester's reading:

| Lead | Result |
|---|---|
| One seal refuses the copy of a whole range, so concurrent resets could stall a ring change | Not reproduced. In one simulated run with 40,000 keys and 128 resets always in flight, a join took 7.4 s. |
| The cancellation of an absent key writes a marker with receive time 0 | By reading, unreachable since [a cancellation carries its record](cancelled-reset-reports-success.md). |
| One key refuses a whole read frame | [Real, and open](sealed-key-fails-other-reads.md) |
