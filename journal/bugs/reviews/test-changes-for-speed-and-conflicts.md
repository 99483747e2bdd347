# Review of the test changes for speed and conflicts

Status: current.

An independent reviewer (a model) read every changed line of the tests, checkers, simulator and test scripts from 0ec93e67 to a76c7b60, and wrote only the fix in the first row.
The new tests that use real threads or processes passed once on 2 cores, and reading them found no race.

| Change | Verdict |
|---|---|
| `AvailabilityChecker` and `check-history` excused every `CONFLICT` of a read. | **Loosened; fixed.** The first now needs a missing old home or a ring change of that partition, and the second needs two sent values. 400 seeds passed. A read that does not await the third vote fails 4 of 20. |
| `CutoffChecker` excused a losing value after a recovery of any partition. | **Loosened; fixed.** Its later excuse, a late value below a higher conflict, is narrower than that of 0ec93e67. |
| `DeferredLinksTest` and `SlowNodeLatencyTest` replaced two cases with another duration and load. | **Loosened; fixed.** The original cases are regression tests now. |
| Tests of `UNDECIDED` were deleted, but `UndecidedRecords` stays for sealed homes of 0.4.0. | **Restored.** `UndecidedRecordsTest` has its resend, and a stalled replica set in the same batch. Each case fails without its rule. |
| `WarmUpIT` | **Weaker; open.** With `--warm-up=1s`, the case without shared tokens runs no load round; the replaced script had 5 s. The erased disk's case accepts a warm-up or its omission, so it proves neither. |
| Three cases of `CutoffConflictTest` expect `CONFLICT` instead of an acknowledged value. | **A cost of [a fix](../cutoffs/one-conflict-fails-cutoff.md),** even with all disks intact. `CutoffChecker` accepts a marker for any version with two values, so only scripted tests detect a needless one. |
| Reads of tied values expect `CONFLICT`, also while the third home is only paused. | Intended: the old tests demanded a guess. The saved value's checks are stricter. |
| Tests and mutations of seals and of running nodes of 0.3.0 were deleted, and upgrades begin at 0.4.0. | Intended. Stored seals, old directories and exports, and the full stop have tests. |
| Two slow-link scripts became simulator tests. | Accepted. The mirror's own threads no longer run on a limited link. |
| `HttpConnectionTest`, `IsolationTest`, `GapDelayTest`, `ClientExecutionsTest`, `CutoffCapacityTest`, `OpenOverloadBugsTest` | Accepted: each follows an intended change, or keeps its assertions. |
| `bench` | Its keys, values, schedule and limits are unchanged. Its client needs less CPU, which helps where it shares cores with the nodes. |
| The adapted script `saved-value-replaced-while-home-is-down` | As strict: `CONFLICT` only ends the wait for the healed partition, and all three nodes must then return the saved value. |
| Earlier changes of `SinkRebalanceTest`, `SinkIsolationTest`, `CutoffClockTest`, `CutoffMoveTest`, `CutoffIT` and `ImportTimeTest` | Accepted: no limit was loosened, and each removed case has a successor. |
| An earlier case of `MemorySnapshotTest` became expected to fail (b337f644). | **A stale read was reopened** to end an outage after ordinary pauses. The known issues list it. |
