# With the header `Lumen-Generation`, a new meter's readings were superseded

Status: fixed.

**Found by** an independent tester (a model), by reading 0.4.0, and then shown on a real worker.

**Cause.** Kafka's header names are case-sensitive, unlike HTTP's. The record counted as one without a generation, and so as the old meter's.

**Fix.** If no header has the exact name, the sink takes the last whose name differs only in case. That costs one more pass over the headers of a record without a generation.

**Test.** `ReadingConverterTest.readsAHeaderInAnyCaseButPrefersTheExactName`.
