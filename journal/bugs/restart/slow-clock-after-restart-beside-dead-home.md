# A restart beside a dead home made a slow clock count again

Status: open in part; the remainder has the proof below.

**Found by** the developer (a model) who fixed [backdated deletes](../cutoffs/slow-home-backdates-deletes.md).

**Symptom.** One home is dead, and another restarts with a clock that is behind. It backdates deletes and readings without a time. If it is over a day behind, writes with a time fail.

**Cause.** A home follows the time that both other racks have reached, and the restart forgot the dead home's clock.

**Fix.** Two sources replace that clock. Both only raise a home's time, and never above the clock of the rack that it knows.

- A handshake has the sender's median of the three racks. A node that has learned one passes it on, so restarts in turn keep it. The first one counts, because a later sender has restarted.
- A node stores by how much its clock is behind, if that is over 1 s. That covers a restart of both homes, if the clock was wrong before.

**Cost.** 8 bytes in a handshake, and a metadata value when the lag changes. If a stored lag is corrected in a restart of both homes, and the other clock is ahead by then, the node follows that clock by up to the lag.

**Wrong guess.** The first version raised only the slow home's limit. The other home, which had restarted too, then refused the same writes.

**What remains, and why no fix exists.** Both homes stop, C is dead, and a clock changes meanwhile. In one execution the outage lasts 100 s, and A's clock loses 45 s. In another it lasts 55 s, and B's clock gains 45 s.
A and B have the same disks, clocks and messages in both. So they stamp the same time, which is 45 s off in one of them, or they refuse writes without a time, although two homes are reachable.
The same holds for a day, and for the limit on a writer's time: to accept it in the first execution is to accept a time a day ahead in the second. A larger cluster could ask other nodes of C's rack, if it has no co-replica there; that was not built.

**Tests.** Four cases of `WriterTimeTest.restartsInTurnBesideADeadHomeKeepTheMedianClock` and `restartOfBothHomesBesideADeadOneKeepsTheLagOfAClock` fail without the fix. `OpenClockBugsTest` shows the remainder.
The tests of `WriterTimeTest` that need a node with only one other clock now restart both homes; their assertions are unchanged.

**On processes.** After a restart with a clock 2 days behind, a write with a time was `SAVED`, against `TIMEOUT` without the fix. Each ran once.
