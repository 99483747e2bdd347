# During an upgrade, a home refused correct times after the clocks were corrected forward

Status: fixed.

**Found by** an independent tester (a model). One of three nodes was upgraded, and all clocks stepped by 5 minutes. With another node stopped, writes with a time failed.

**Cause.** A home [limits its clock by the other racks'](../backup/future-generation-makes-backup-unrestorable.md), but a node of 0.4.0 states its clock only in a handshake.

**Fix.** While a co-replica answers path checks without a clock, the others' clocks only raise the home's, as in 0.4.0.

**Test.** `WriterTimeTest.staleClocksOfAnOlderReleaseLimitNoTime`. The report's script exits with 0, but it also did just before this fix:
an upgraded node now repeats its handshakes after a forward step of its own clock. So the test corrects only the other two clocks.

**Cost.** Until its co-replicas are upgraded, a home whose clock is ahead still accepts future times.
