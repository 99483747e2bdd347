# One reset key slowed a RESP pipeline 70 times

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent gateway tester (a model). 1,000 rounds of a write and a read of one key took 9.3 s after a reset, and 0.13 s without.

**Cause.** A read merges the earlier writes of its connection, but the gateway did not know their generation. So each result above generation 0 was read again after
those writes, and the commands formed a chain.

**Fix.** The router reports the generation of each acknowledged write, and the merge compares whole versions. A result with no reading is still repeated.
HTTP has no such merge. It costs a byte for each record of a request with a reset key.

**Tests.** `PipelineOrderTest` requires two round trips for a reset key too. `ResetInPipelineTest` has a reset between an overlapped write and read, in both orders.
The first fails without the fix. In three runs of the tester's script on a busy machine, the reset key took 0.61 to 0.68 s and the other 0.62 to 0.65 s. Its control passed three times.
