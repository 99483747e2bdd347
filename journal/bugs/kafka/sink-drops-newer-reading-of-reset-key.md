# The sink dropped a higher sequence of a reset key

Status: superseded by [kafka-generations](../../decisions/kafka-generations.md).

**Found by** an independent tester of the reset and Kafka fixes (a model). While the sink lagged, `lumen delete KEY 1` or
`lumen put KEY 2` made it supersede sequence 3 of the current meter. Commit 3016456 caused it; 0.2.0 is not affected.

**Cause.** `Restamper` compared a record's timestamp with the stored version's receive time. That is the time of the reset only while the marker is stored.

**Fix.** The proposer of a reset appends its time, in milliseconds, to the marker. Every writer that takes a generation from a read takes the reset time
with it. It is part of the record's bytes, so the log, repair and copies needed no change; exports have it in `lumen_generation`. The header had no free bit, but
its 9-bit key length uses only 256 values. The sink no longer sets receive times, and `lumen reset` no longer waits for the next second.
Without a dead letter topic, the sink logs every record that a timestamp supersedes; it logged one every 10 s.

| Rejected | Why |
|---|---|
| Ignoring the receive time of a deletion (tried) | The `put` case remained, and a replay restored a key that was reset and then deleted. |
| Keeping the marker under a second key | A key may already have 256 bytes, the two are not written atomically, and every scan must hide one. |
| A table in each node's metadata | It needs its own repair and copy. |
| The receive time as an upper bound, for a reset by 0.2.0 | That is this bug, whenever the sink lags during the upgrade. |

**Places checked.** Every use of the key length and record size, of which the JSON encoder took the value from the record's end; deletes, cancelled resets and imports.

**Cost.** 8 bytes in each record of a reset key, at feature level 3, and a few instructions to decode a record's size; not measured. Release 0.2.0 rejects
such an export, and exits on such a directory with `Malformed record`; its segments and identity were unchanged in one trial.

**Remains.** A reset by 0.2.0 has no time, so a replay of that key counts as new, as in 0.2.0. The comparison trusts the producer's clock.

**Tests.** `WriteTimestampTest.laterVersionOfAnotherWriterKeepsTheResetTime` and `resetTimeSurvivesRepairAndAPowerCut`,
`RecordLifeCycleTest.resetTimeChangesNeitherKeyNorValueNorVersion`, and the backup case of `LifeCycleIT`. They read the new field, so they do not compile on the
old code. The log line has no test.

**Results.** The tester's script was lost. A new one on Kafka 4.3.1 has both cases, a deleted key, and a rewind. It showed both bugs on 320f73b in one run.
With the fix it passed 3 of 3 runs, as did its control. The script of [the crash replay](crash-replay-undoes-reset.md) passed once, and so did seeds 1 to 500.

An independent connectors tester (a model) found it too, with a delete, and with batches that an outage reordered. Its scripts `delete-drops-later-reading` and
`reset-key-loses-highest-sequence` each passed one run on 7e6fdf7, and another, with one of the control, after [the fixes of imports](../backup/import-drops-higher-row.md).
