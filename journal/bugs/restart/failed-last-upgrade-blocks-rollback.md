# A failed upgrade of the last node ends the rollback of all others

Status: fixed.

**Found by** an independent tester (a model). The last node ran the new release without voting, and was rolled back. The ring kept its feature level, but another node's rollback exited with `requiredFeatureLevel=4`.

**Cause.** `FeatureSupport.recordCommonLevel` recorded the level for good once gossip showed it on every member, verified or not.

**Fix.** An unverified member counts like one that is `DOWN`.

**The same elsewhere.** A `DOWN` member that was being evicted did not count, because the copy may need a conflict marker. After an abort, the ring kept that node of the earlier release,
but no other could go back. While a member leaves, a node now records the level only if its own copy needs a marker, or another member has recorded it.
An eviction that did need a marker still ends the rollback, because the earlier release cannot read one.

**Cost.** The first marker of such a change waits a few seconds longer.

**Tests.** Both of `RollbackTest`. The tester's script, adapted to begin at 0.4.0 and level 4, exits with 1 before the fix and 0 after it.
