# A mirror named one conflict of many, and `watch` could omit a recovery

Status: fixed.

**Found by** an independent tester (a model). Ten conflicts were counted, and one was printed. In one of four runs, the notice of a recovery followed a retry warning, and was dropped.

**Cause.** One limit of a message a second covered both retries, which recur, and events, which do not.

**Fix.** Only retries are limited. `watch` also prints a `recovered` event with the partitions on standard output, before their keys, so that a consumer can lower its versions.

**Cost.** A consumer of `watch` must accept a line without a key, after a `recover`.

**Script.** It reads `key` from every line, and so exits with 2. An adapted copy skips the event there, and also requires both notices of the recovery, as the list of bugs asks.

**Tests.** `MirrorWriterTest`, and `MirrorRecoveryIT.watchMarksARecoveryInItsOutput`, which checks the notice that the report's script only logs.
