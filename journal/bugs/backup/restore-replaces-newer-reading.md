# An import repeated an old reset over a newer reading

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent backup tester (a model). After a `recover` that had lost a reset, an import took sequence 500 back to
100.

**Cause.** The import wrote a reset marker for every row with a generation, on the assumption that a cluster's generations never
fall.

**Fix.** `RestorePlan` reads those keys first. A row keeps its generation only over nothing, or a version that was
received earlier. Otherwise it is written in generation 0, where only its sequence counts, and a `reset` row is superseded. The
same holds for a row with the stored generation and a higher sequence, which would undo a later reset. Simply counting such a row
as superseded was rejected: it would lose a higher sequence to an older reading that a Kafka rewind has stored.

**Places checked.** A returning disk breaks the same invariant; that is a bug of its own.

**Cost.** One read for the rows of reset keys. The rule trusts the nodes' clocks, to the second; in a tie the stored version
stays.

**Test.** `LifeCycleTest.restoreDoesNotRepeatAResetOverALaterReading` and `restoreDoesNotUndoALaterResetWithTheSameGeneration`.
They failed on 0beeb8a, and pass now. The tester's script and its control each exited 0 in 3 of 3 runs.
