# On full nodes, refused keys delayed the sink's overwrites without limit

Status: fixed.

**Found by** an independent tester of the connectors (a model). With 5,000 refused records a second, overwrites were 31 to 39 s late after 80 s.

**Cause.** Each refused record stayed on the heap for over 3 s before its eviction, so a high rate kept the replica set full.

**Fix.** Beside a blocked batch, and once the set is half full, a batch is evicted at its second refusal.

**Cost.** In that state, an overwrite that fails twice for another reason also waits in Kafka until the set has room. The committed offset waits for it.

**Test.** `SinkIsolationTest.highRateOfRefusedKeysDelaysNoOverwrite` fails with the fix disabled. The script passed 3 of 3 runs, and its control 1.

## Keys that one home has stored

**Found by** a developer (a model), who varied that test. Two full homes cause a prompt `TIMEOUT` for a new key that the third has stored, and the early eviction [excluded every `TIMEOUT`](timed-out-overwrites-wait-for-room.md).
With 250 such records a second and a buffer of 2 MB, overwrites were 68 s late after 120 s.

**Fix.** A `TIMEOUT` within 1 s counts as a refusal if the replica set has finished a record that was sent with or after the batch's first attempt. A stalled set has not.

**Test.** The cases of the same test with `TIMEOUT`. It was not run on processes.
