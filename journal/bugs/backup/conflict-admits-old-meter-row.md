# After a conflict, an old meter's row replaced the stored version

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the operator's tools (a model). Exports from after and before a reset were imported over the new meter's sequence 7, which was deleted, or received in the reset's second.
The import reported a conflict, but the key then had the old meter's 9000. The cause is in no release.

**Cause.** Those conflicts did not record the reset, so the older row had the stored generation and a higher sequence.

**Fix.** The stored version takes a [provisional reset time](lagging-standby-undoes-reset.md) in these cases too, also for a reset by 0.2.0. A reset time in the importer's future is still not recorded.

**Cost.** The key takes the row's generation.

**Tests.** `RestoreModelTest` had missed this, because it excuses a reset that neither version shows. It now requires a reset time after each conflict, and failed before the change.
Both of the tester's scripts showed the bug in 3 of 3 runs before it. With it, they and their controls passed 3 of 3 runs each.
