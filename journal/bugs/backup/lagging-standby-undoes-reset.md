# A failback from a lagging standby undid a reset

Status: fixed by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** the developer of [the previous fix](failback-undoes-reset.md) (a model). The standby received the old meter's 9000 two seconds after the primary's reset.
After an import in each direction, both with exit code 0, 9000 had replaced the new meter's 5. The cause is in no release.

**Cause.** A stored reading that was received after an imported reset took that reset's time. That is a guess, but its export presented it as a fact.

**The model.** Each earlier change of `RestorePlan` had caused a loss, so `RestoreModelTest` came first. It enumerates the histories of one key in two clusters, with three meters,
writes, deletes, resets and imports of any earlier version, and runs each distinct import on a simulated cluster. An import must keep the newest meter's highest version, or report `CONFLICT`
and keep the stored reading. No old meter's version may have the time of a later reset. With 5 steps, the old rule broke these in three ways, one of which is
[a duplicate reset](duplicate-reset-erases-reading.md).

**Fix.** Such a reading takes a provisional reset time, 1 ms before the reset. A lower row is then a conflict, a higher one replaces it and brings the exact time, and its own export is a conflict in the primary.
The proposer applies this, so it also covers a write that races with the import.

| Rejected, by argument | Why |
|---|---|
| A conflict that records nothing | An older export would again [replace a live reading](two-exports-block-live-meter.md). |
| A provisional time without a conflict | The standby would silently keep the old meter's reading. |
| No limit on the lag | Each restore while meters write would report every key that was ever reset, and so would each later failback. The limit is 7 days, the default retention of Kafka. |
| The same rule for resets by 0.2.0 | They have no time, so it would have no limit. The manual of 0.2.0 promises that such imports succeed. |

**Cost.** A restore while meters write exits with 1 if a key was reset in the last 7 days, and already has a higher sequence. A provisional time can use a second generation once those days have passed.

**Remains.** A lag of more than 7 days, and resets by 0.2.0: `RestoreOrderTest.rowIsSupersededIfItsResetIsOldOrHasNoTime`.

**Limits of the model.** It excuses a reset that neither version follows, and a dropped row that a stored reset has made obsolete. Both conditions were widened after runs with 6 steps, in which
a row lost to an old meter's version whose conflict had been reported. It has no wrong clocks, and no resets by 0.2.0.

**Runs.** The model passes with 6 steps (`restoreModel.stepCount`); CI runs 5. The process test required exit code 0, so it ran as a variant: both imports must report `CONFLICT`, the primary must keep 5,
and the manual's remedy must leave 5 in both clusters. It and its control passed 3 of 3 runs each.
