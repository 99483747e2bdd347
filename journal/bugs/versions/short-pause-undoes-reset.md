# A write in a briefly paused node undid a reset

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of the reset fixes (a model). The old writer sent 9001 to a node that was paused for 1.4 s. Meanwhile the key was reset through
another node, and sequence 1 was saved. 9001 then replaced it, in 12 of 12 attempts.

**Cause.** `ArrivalClock` counts a pause as a wait for the client, so the write's age was 0. `Restamper` guarded only pauses of 2 s or more.

**Fix.** `Restamper` also keeps the last 16 intervals in which a tick was 0.4 to 2 s late. A write that arrives within 2 s after one ends as `TIMEOUT` if its key's reset
time is in that interval. RESP and HTTP share this.

**Rejected, by argument.** A lower threshold for the existing guard: it compares receive times, so each short stall would fail the writes of all active keys that were ever reset.

**Cost.** For those 2 s, the new meter's writes of that key through that node get `TIMEOUT` too.

**Remains.** A pause of less than 0.5 s may be undetected, or of less than 0.9 s with the small profile, whose tick interval is 0.5 s.

**Test.** `LifeCycleTest.writeThatWaitedDuringAShortPauseDoesNotUndoAReset` fails without the fix.
The tester's script and its control passed 3 of 3 runs each.
