# On a LogAppendTime topic, a resent old reading replaced the newer one

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0, with `lumen.sequence.source=timestamp`.

**Cause.** The broker replaces the producer's timestamp, and `NumberExtractor` did not check its type.

**Fix.** Such a record fails the task if the timestamp is the source of the sequence or of the time. A dead letter was rejected: every record would become one, without any lag.

**Cost.** `lumen.time.source=timestamp` no longer gives the broker's time. Records that already have it need another source, or an operator's offset beyond them.

**Test.** `ReadingConverterTest.brokersTimestampAsTheSourceFailsTheTask`.
