# A replay stored a rejected record, which blocked its meter

Status: fixed, unless the record's timestamp is over 2 hours ahead.

**Found by** an independent tester (a model), on 0.4.0. A generation of a day and 8 s ahead became a dead letter. After a crash, the replay stored it. That erased the meter's reading, and later ones were dropped as stale.

**Cause.** The generation and the time were compared with the present clock, so a record's validity changed between deliveries.

**Fix.** `ReadingConverter` compares both with the record's Kafka timestamp. That alone is not enough, because a producer sets the timestamp: a record can be valid by it, and ahead of the clock.
Such a record now [waits](early-record-withholds-others.md), if the clock will allow it within 2 hours. Kafka 4 by default accepts timestamps up to 1 hour ahead.

**Still open.** A record that is further ahead is a dead letter, and a replay after its time stores it. By then it equals, byte for byte, a valid record that was produced later,
so only a stored list of rejections could tell them apart. Waiting without limit was rejected: one timestamp of 2090 would stop its partition's offset for good, and a wrong generation would always be stored.

**No sink can keep such a record out of Lumen.** Let a producer append it at time T with the timestamp T + 3 h, while the task is stopped, or before a rewind, which deletes all of the sink's state.
Let another append the same bytes at T + 3 h, when they are valid. Kafka stores no time of the append beside a producer's timestamp, so a task that reads at T + 3 h gets the same answers, and must store the second.

That proof does not cover a replay after a crash or a rebalance, of a record that this connector has rejected. Two designs for it were rejected by reading, and not built:

- The offset's metadata lists the rejection, and the dead letter waits for that commit. A task that may not commit could then never drain its buffer, and a rewind would still store the record.
- The task refuses a topic whose `message.timestamp.after.max.ms` exceeds 90 minutes. That is every topic with the defaults of Kafka 3, and records from before a change of the setting would remain.

**Cost.** A generation over a day after its record's timestamp, or a time over 30 minutes after it, is now a dead letter even if the clock has passed it. A time less far ahead is now stored late, instead of rejected. A waiting record delays its partition's offset.

**Tests.** `ReadingConverterTest.limitsTheGenerationAndTheTimeByTheRecordsTimestamp`, `SinkPipelineTest.recordThatIsValidByItsTimestampWaitsForTheClockAndDelaysNoOther`, and `SinkDeliveryModelTest`:
no record is both stored and a dead letter. `SinkPipelineTest.replayStoresADeadLetterWhoseTimestampWasHoursAhead` shows the open case.

**What failed.** The first build called `Generations` directly. Every unit test passed, but the plugin's shaded client relocates that class, so each real task failed. It now calls `LumenClient.checkClock`.
The first limit for the time was the client's minute. The script of [clock-skew-stops-sink](clock-skew-stops-sink.md) showed that a producer's clock 130 s behind the stated times then made every reading a dead letter.
