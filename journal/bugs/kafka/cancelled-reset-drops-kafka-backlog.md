# After a cancelled reset, the sink dropped that key's backlog

Status: superseded by [kafka-generations](../../decisions/kafka-generations.md).

**Found by** an independent core tester (a model). The sink replayed sequence 101 of 1,000 keys during an import of reset keys, and 102 after it.
483 and 363 keys stayed at 101, with all offsets committed. The cause is in no release.

**Cause.** The write cancelled the import's reset, and entered the next generation. `Restamper` compared the backlog's timestamps with its receive time.

**Fix.** It compares them with [the stored reset time](sink-drops-newer-reading-of-reset-key.md), which a cancellation keeps, or takes from the row. The script passed once
on 7e6fdf7. For a row of 0.2.0 that time was still its receive time, which is later than the timestamps of a sink that lagged at the export.
It is now [earlier than every reading](../backup/import-drops-higher-row.md); that entry has the cost and the tests.

**Results.** The script and its control passed 3 of 3 runs each, on Kafka 4.3.1.
