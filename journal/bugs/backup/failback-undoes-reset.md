# A failback undid a reset

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the reset fixes (a model). Two clusters saved the old meter's 9000, and the primary reset the key in that second. After an import
in each direction, 9000 had replaced the new meter's 5 on the primary. The cause is in no release.

**Cause.** `RestorePlan` gave a stored reading the row's reset time if their seconds were equal. That guess was permanent, and was exported.

**Fix.** A higher stored sequence takes the reset time only if it is a reading from after the reset. In that second, or for a later tombstone, the row is a conflict.

**Cost.** The standby keeps 9000, and each import exits with 1, until an operator resets the key there. Repeating the reset was rejected, by argument: the new meter's reading can have the same times.

**Remains.** An old meter's reading that the standby receives in a later second still takes the reset time: `backup/lagging-standby-undoes-reset`. Its times are those of
[a live meter](two-exports-block-live-meter.md), which needs that reset time.

**Tests.** The "same second" cases of `RestoreOrderTest`; 13 of its 28 cases failed before the change. The tester's script requires exit code 0 and sequence 5 on the standby, so it stops at the conflict.
Its first variant was [too weak](../reviews/test-changes.md#review-of-the-changes-since-77fa32f4): it accepted a conflict in the control, and never checked the standby.
The corrected variant requires 5 on the primary, and on the standby 5, or 9000 after its import reported `CONFLICT` with exit code 1. Its control has the original assertions. Both passed 3 of 3 runs.

**Later.** The remaining case [is fixed](lagging-standby-undoes-reset.md).
