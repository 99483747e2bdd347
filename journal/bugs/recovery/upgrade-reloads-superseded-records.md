# An upgrade reloads the superseded records of a member that returned on 0.2.0

Status: fixed by [returning-directories](../../decisions/returning-directories.md).

**Open. Found by** an independent tester of the recovery fixes (a model), on processes. A recovery skipped a member, which returned on release 0.2.0, and was upgraded while it regained the partitions.
About 1,250 of 4,000 keys returned records from before the recovery, on all homes.

**Cause.** Release 0.2.0 drops a partition only in memory, and writes no `superseded-partitions`. The replay loads the records again, and the stored ring no longer shows a missed recovery.

**Failed attempt.** A metadata value marked each ring that this release stores. At a start with an unmarked ring that has a recovery's end, the node dropped each partition of which it was no old home.
The tester's script then passed (1 run). With the upgrade 2 s after the removal's end, 870 keys still returned the earlier record (1 run): the member is then an old home, whose log has both kinds of record.
A restart on 0.2.0 at that point did the same to 756 keys (1 run).

The attempt was also unsafe, from reading. A new home may have reported its copy before the upgrade, and the final epoch relies on that copy. The drop would apply after any earlier recovery.

**Rejected,** from reading.

- Refusing the start sends the operator back to 0.2.0, which reloads the same records.
- Repeating the drops at each stored ring in the replay [loses a regained partition](reupgrade-replays-old-drop.md), because 0.2.0 does not log equal records again.

**Lead,** not run. Without a ring change, the upgraded member retains the records until a quorum of their homes answers, so a second recovery could merge them.

**Avoidance.** Upgrade a skipped member before it returns, as the tester's control does, or erase its directory.

**Test.** `OpenBugsTest.upgradeReloadsTheRecordsThatARecoverySuperseded` is expected to fail. The simulator cannot run 0.2.0, so the test stores the ring without a drop, as that release does.
