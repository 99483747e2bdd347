# Short stalls hid a slow node

Status: fixed.

**Found by** an independent tester of the storage and membership fixes (a model). A node with a slow link and a 0.25 s stall in each second stayed `ALIVE` for 150 s.
6927cc6 caused it; 0.2.0 is not affected.

**Cause.** Each stall excluded the following second from the comparison of copies, so the exclusions overlapped.

**Fix.** A short stall counts as a pause only after 2 s without lag, and half of the time between longer pauses always counts. The second rule alone passed in the
simulator, but failed 3 of 3 runs on processes. Dense pauses of over 0.5 s on a slow link were tested only in the simulator.

**Tests.** `SlowStateLoadTest.pausesWithShortIntervalsDoNotHideSlowHome` fails without the fix; it does not need the first rule. The tester's script passed 3 of 3 runs, with
`SLOW` after 30 or 31 s. The scripts of the two pause bugs still passed, once each. The control failed one of three runs, which is [another bug](slow-link-is-not-slow.md).
