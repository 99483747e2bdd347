# A resent delete erases the new meter's reading after a reset

Status: superseded by [versions](../../decisions/versions.md).

It was a remaining case of [the resent pipeline](../gateways/resent-pipeline-deletes-new-reading.md).

**Found by** an independent tester of the reset fixes (a model). The pipeline `METER.DELETE k 9000`, `METER.RESET k 0:9000:deleted`,
`METER.PUT k 1 new` is sent twice, as a client library does after a lost connection. The key becomes `1:9000:deleted`, the second reset gets
`ERR`, the saved reading is erased, and the new meter gets `SUPERSEDED` up to 9000: 3 of 3 runs.

**Cause.** `Backend.deleteKey` was a plain write, so `Restamper` gave the tombstone the current generation.

**Fix.** A RESP or HTTP delete names its generation, as `1:42`, and is never restamped. A plain sequence means generation 0. A delete for
another generation gets an error that says what to send, unless it would change nothing in the current one either. `SUPERSEDED` was rejected for
that: a program of 0.2.0 would take it for success, while the value stayed.

**Places checked.** The Java client's delete without a sequence followed its reading through a cancelled reset, and took a new meter's equal sequence
for that. It now compares the reset times, and ends as `TIMEOUT`. With a sequence it is [a write](resent-reading-undoes-reset.md), as is the sink's.

**Cost.** A break for RESP and HTTP programs that delete keys which were reset. A `SUPERSEDED` delete takes one more read.

**Tests.** `LifeCycleTest.repeatedDeleteRemovesNothingAfterAReset`, which fails with the mutation `RESTAMP_EVERY_WRITE`,
`delayedDeleteOfTheCurrentReadingKeepsANewMetersEqualSequence`, and `LifeCycleIT.deleteOfAResetKeyNamesItsGeneration`. The process test and its control passed 3 of 3 runs each.
