# A new meter's Kafka record got a false `CONFLICT`

Status: superseded by [versions](../../decisions/versions.md).

**Fixed** before any release. **Found by** an independent tester of the connectors (a model). A backlog had sequences 1 and 2 of old meters, and after their resets 1 to 24
of the new ones. The task failed on a new meter's sequence 2, in 3 of 3 runs.

**Cause.** A higher sequence overtook the old record, which so was `SUPERSEDED` before its timestamp was checked. Its `WriteChain` corrected that to `SAVED`,
and derived the conflict from a value that was never stored.

**Fix.** A record with a timestamp keeps its homes' verdict. Only the Kafka sink sets timestamps. The first value of a sequence is still sent first.

**Cost.** As in 0.2.0, the sink's metrics count an overtaken record as superseded, and an overtaken conflict is no dead letter.

**Test.** `WriteChainTest.aRecordWithATimestampKeepsItsVerdict`. The tester's script and its control passed three times each.
