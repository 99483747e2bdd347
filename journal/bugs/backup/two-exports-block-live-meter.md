# Two exports replace the reading of a meter that is live in a new cluster

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent tester of the storage and backup fixes (a model). The new meter had saved sequence 6 in a new cluster.
Exports from after and before its reset then left the old meter's 9000. 0.2.0 does the same.

**Cause.** The newer row was written in generation 0, because the stored reading was later, so the cluster never learned of the reset.

**Fix.** The import first records that reset, by one that the stored version cancels: the reading enters the next generation with the row's reset time.
A row from before the reset is then superseded, and one with the same reset time counts by its sequence. The rows of reset keys are written before the others,
so the order within a file does not matter. A row of 0.2.0 has no reset time, so its receive time stands in.

**Cost.** One of the key's 31 generations, and one more pass over a file that has reset keys. With a row of 0.2.0, the sink reports a higher
sequence that was produced before that row was received, instead of storing it. [An identifier](import-drops-higher-row.md) has since replaced that receive time.

**Remains.** If the older export is imported first and by itself, nothing in it or in the cluster shows the reset, and its higher sequence wins. The newer export then
unblocks the meter, with its own reading. Refusing every row that is older than a stored lower sequence was rejected: it would lose higher sequences to readings that a
Kafka rewind has stored. This is [the resent reading](../versions/resent-reading-undoes-reset.md).

**Tests.** `LifeCycleTest.restoreRecordsTheResetsThatPrecedeALiveReading`, which fails with the mutation `RESTORE_RECORDS_NO_RESET`, and
`LifeCycleIT.earlierRowFromBeforeAResetDoesNotReplaceALiveReading`. The process test and its control passed 3 of 3 runs each.
