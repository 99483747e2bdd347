# A backfill with `--time-format` replaced the current reading, and blocked its meter

Status: fixed.

**Found by** an independent tester (a model). A meter's counter was at 10. An older row got its Unix milliseconds as its sequence, replaced
the reading with exit code 0, and every later reading was `SUPERSEDED`.

**Cause.** The import derived a sequence, and merged it as if the writer had stated it. Two sequences have an order only if they have one unit.

**Fix.** `RowMerger` reads the key before it writes such a row. `StoredVersion` makes the row a conflict if it would replace a later reading,
or if the stored sequence of its generation is no time in milliseconds. That is a sequence below 10^12 that differs from its record's time.

| Rejected | Why |
|---|---|
| Comparing only the times | A row that is later than the stored reading blocks the counter just the same. |
| Taking every stored time as the reading's | An arrival includes the ingest lag, so correct rows would conflict with a meter that uses timestamps, but states no time. |

**Test.** `ImportTimeTest.timeAsSequenceNeitherReplacesALaterReadingNorBlocksACounter`.

**Cost.** One read for each row with `--time-format`; see the [measurement](../../measurements/import-with-times.md).
A key that was never written has no unit to compare with. The read and the write are not atomic, so a key's first live write between them is not seen.
`ImportTimeTest.timeAsSequenceOfANewKeySupersedesItsLaterCounter` shows the first. No import can detect it: a meter that will send milliseconds gives the same file and the same empty key.
