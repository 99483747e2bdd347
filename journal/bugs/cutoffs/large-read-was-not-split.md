# The Java client did not split a large read of a cut-off

Status: fixed.

**Found by** an independent check of the manual (a model). `getCutoff(time).getAll(keys)` threw above 10,000 keys, and failed with `OVERLOADED` above a result of 32 MiB. A live read splits both.

**Fix.** It uses the same `BatchSplitter`. That reads the remaining keys again only if the result has exceeded the limit, so `CutoffReader` now stops after that point, as a live read does.

**Test.** `CutoffIT.splitsABatchWithTooManyKeysOrTooLargeAResult`.
