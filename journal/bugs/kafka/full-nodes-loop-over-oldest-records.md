# With full nodes and `lumen.skip.expired`, each expiry rewound the sink to the log's start

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. The sink reread the oldest records after each deleted segment, and never again reached a current reading.

**Cause.** The expiry of a deferred record started its partition again, from the committed offset. With refused keys, that is a whole retention behind the consumer.

**Fix.** `PartitionBacklog.removeExpiredGaps` reports the expired deferred offsets, forgets them, and keeps the position. It has no cost. A restart or an election still rereads from the committed offset.

**Test.** `SinkIsolationTest.continuousExpiryOfRefusedKeysStopsNoOverwrite`.
