# On full nodes, refused keys delayed the sink's overwrites without limit

Status: fixed.

**Found by** an independent tester of the connectors (a model). With 5,000 refused records a second, overwrites were 31 to 39 s late after 80 s.

**Cause.** Each refused record stayed on the heap for over 3 s before its eviction, so a high rate kept the replica set full.

**Fix.** Beside a blocked batch, and once the set is half full, a batch is evicted at its second refusal.

**Cost.** In that state, an overwrite that fails twice for another reason also waits in Kafka until the set has room. The committed offset waits for it.

**Test.** `SinkIsolationTest.highRateOfRefusedKeysDelaysNoOverwrite` fails with the fix disabled. The script passed 3 of 3 runs, and its control 1.
