# The restore of 100,000 reset keys failed on an idle cluster

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent upgrade tester (a model). With 10 ms for each `fdatasync`, the import exited with `OVERLOADED` while it made progress. Seals caused it; 0.2.0 is not affected.

**Cause.** Up to 32,000 resets waited for the client's 128 slots, and that wait counted toward each batch's 60 s.

**Fix.** `Importer` has at most 2,000 rows of reset keys in flight, and a batch's timeout starts when it is admitted. Smaller batches were rejected, by argument: one plan records
all of a key's resets in its batch before it writes a row.

**Cost.** Full batches of reset keys run one at a time, even if they need no reset. Each reset still takes a seal: the whole script took 103 to 162 s on an oversubscribed
machine, and the tester measured 5 s for the import by 0.2.0, which drops the generations.

**Test.** `ImporterTest.writesOneFullBatchOfResetKeysAtATime` failed without the fix, and so did the script in one run on 7e6fdf7. With it, the script and its control passed 3 of 3 runs each.
