# The sink stored an ISO time of January 1970 as a date up to today

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. `1970-01-21T12:00:00Z` was stored as `2026-02-16T00:00:00Z`.

**Cause.** The text became milliseconds, and then any number below 10^11 was taken as seconds.

**Fix.** `NumberExtractor.extractUnixSeconds` guesses only for a plain integer. ISO 8601, Connect's `Timestamp` and Kafka's timestamp are milliseconds.

**Cost.** A producer that puts seconds into Kafka's timestamp now states a time of 1970.

**Test.** `ReadingConverterTest.guessesTheUnitOnlyOfAPlainInteger`.
