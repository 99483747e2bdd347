# A write that got CONFLICT during a join replaced the saved value

Status: superseded by [majority-value](../../decisions/majority-value.md) from feature level 4 on.

**Found by** an independent tester of the core (a model), on separate processes and with no fault. While a fourth node joined, it wrote
saved sequences again with other values. All got `CONFLICT`, and 5.9% of those keys then had the rejected value on all homes.

**Cause.** A new home takes client writes before its copy is complete. It lacked the key, so it stored the second value as new. Copy
and repair then let the higher hash win.

**Fix.** `DeferredCopies`: in a joint epoch, a coordinator sends a client's write to the old homes, and to the new ones once two old homes
have voted. It withholds each record that one of those reports as a conflict or a generation mismatch. If all old homes hold a
value, every vote reports the conflict, so no home ever stores the second one. No clock is involved. The rule is in the coordinator,
so it covers direct, forwarded and relayed writes, deletes, imports, and every kind of ring change.

- If a withheld record needs a new home's vote, a quorum read decides it, as after a generation mismatch. Two old homes alone could be
  behind a final epoch, and would answer `CONFLICT` for a sequence that is `SUPERSEDED`.
- A new home's `SUPERSEDED` is ignored, because a later write or the copy may overtake a deferred write. An old quorum reports every
  sequence that was acknowledged earlier.
- A home whose log is full refused a whole batch, which would have hidden the conflict. It now reports conflicts, which take no space.

**Not chosen.** The order by receive time alone ([the related bug](conflict-replaces-saved-value.md)) fails within one second and with a
slow clock. A "provisional" mark on the new home needs a bit in the stored record, and a pass that clears it. Letting the source win in a
copy fails in a recovery, where new homes are sources too.

**Cost.** In a joint epoch, a write to a moving partition takes a second round trip and fsync if it needs a new home: always when two
or three homes change, and otherwise when a staying home is slow. The coordinator keeps a copy of the frame until two old homes
have voted. The latency was not measured on processes; `RingChangeLatencyTest` passes unchanged. No format changes. A 0.2.0 client or node
that coordinates a write still sends to all homes at once.

**Tests.** `RepeatedSequenceTest.conflictDuringAJoinNeverReplacesTheSavedValue`, with one and three joiners and a second write whose
receive time is earlier. The random seeds now delay copies, send duplicates and conflicts meanwhile, and require that no table, disk or
read shows the later value. On the old code, 19 of 200 seeds fail: 14 by this rule and 5 by that for receive times.
With only this rule removed (`CONFLICTS_REACH_NEW_HOMES`), 6 of 100 seeds fail. With the fix,
seeds 1 to 400 pass. The tester's script and its control each passed three times.

The first version of the test with one joiner passed without the fix: its client had no link to the joiner yet, and dropped that copy.
The test now writes other keys first, and `MutationTest` checks that it detects the removal.
