# An import does not store a higher row of a cluster without the reset

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** the developer of [an earlier fix](newest-export-is-superseded.md) (a model). The first cluster has `1:101`, and the second, which never had that reset, exports `0:500`.

**No rule can store that row.** [A lagging standby](lagging-standby-undoes-reset.md) exports the old meter's reading with the same generation, times and order of sequences.
The loss was that the import dropped it silently. It has since [become a conflict](imported-tombstone-undoes-reset.md), and `lumen put` stores it. `RestoreModelTest` now checks that no short history drops it silently.

**A reset by 0.2.0** [also gives a conflict](cancelled-reset-drops-imported-row.md).

**Runs.** A variant of the process test that runs `lumen put` after a reported conflict passed 3 of 3 runs, as did the control. It passes on 9c2ed910 too, so it shows the remedy, and no fix.
