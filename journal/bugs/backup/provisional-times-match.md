# Two provisional reset times pass for the same reset

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the import fixes (a model), in 2 of 2 runs. A lagging standby and a new cluster each imported the primary's reset, and each reported a conflict.
The standby's export then replaced the new cluster's live reading 7 with the old meter's 9000, with exit code 0.

**Cause.** Both [provisional times](lagging-standby-undoes-reset.md) were 1 ms before the reset, nothing marked them as provisional, and `RestorePlan.followsSameReset` trusted equal times.

**Fix.** A provisional time has an *origin*, a 16-bit hash of the cluster that assigned it, in the unused bits of the stored time and in the export. Unequal versions with equal times and
different origins are a conflict. The same mistake was in the other order of imports: a provisional row replaced a live reading that showed no reset. That is a conflict too.

| Rejected, by argument | Why |
|---|---|
| A flag without the cluster | Later writes keep the provisional time. A one-way standby of a cluster that was restored under load would report that key in every import, and never update it. |
| Even times for real resets | It moves the time that decides which pending writes end as `TIMEOUT`. |

**Cost.** Two clusters that have each assigned a provisional time report the key until it is reset again. One pair of clusters in 65,535 has equal origins, and the old behaviour.

**Tests.** The cases "two origins", "one origin" and "provisional row" of `RestoreOrderTest`. The tester's script and its control passed 3 of 3 runs each.

## Why one conservative rule cannot end the other silent losses

The rule would be: report `CONFLICT` unless the order of the two meters is proven. Each remaining case has the same stored version and row as an import that must succeed.

| Expected failure in `RestoreOrderTest` | The same bytes occur in |
|---|---|
| `rowOfALaggingStandbyReplacesTheNewReading`: a higher row with the same reset | Every update of a reset key in a one-way standby |
| `duplicateResetWithAHigherGenerationErasesTheNewReading`: a later reset with a higher generation | A one-way standby's import of a second replacement, and the manual's remedy for a conflict |
| `rowIsSupersededIfItsResetIsOldOrHasNoTime`: a lower row with an old reset, or one by 0.2.0 | Every key that was ever reset, in a restore while meters write |
| Its case "late reading", [since fixed at this cost](cancelled-reset-drops-imported-row.md): a higher row without the stored reset | An old backup's import into its own cluster, after a reset by 0.2.0 |

A bit for "imported, and not written since" would exempt the one-way standby. But each failback would then report every reset key, and the last two rows would be unchanged.
