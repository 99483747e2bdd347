# The Kafka sink committed past expired records

Status: fixed.

**Problem.** After an outage beyond the topic's retention, `auto.offset.reset=earliest` moved the consumer. 1,700 of 2,000 records were lost, and the task committed the end offset without a warning.

| Option | Result |
|---|---|
| Require `auto.offset.reset=none` | Rejected: a new connector has no offset, and there is no way to continue. |
| Treat a gap in the delivered offsets as a loss | Rejected: compaction, markers, aborted and filtered records leave the same gap. |
| Compare the log's start with the committed offset | Rejected: Connect commits only up to its last record, so the marker after it would look lost. The consumer may also have jumped before the commit. |
| Compare it with the first unread offset | Chosen |

**Fix.** `PartitionBacklog.unreadOffset` advances over consecutive records. It passes a gap, up to the consumer's position, only after the leader has reported a start at or below it.
That request is made at each commit, and at most once a second if there is a gap. The offset's metadata stores the result as `next`.
If the log's start is beyond it, the partition starts again, and the start reports the range from the committed offset.

The first design failed the task at once. That would discard buffered records of which Kafka has no copy, so the task pauses, stores them, and then fails.
`lumen.skip.expired=true` continues instead, with a warning and `ExpiredTotal`.

**Limits.** The range is an upper bound: it includes stored records that were not committed. Kafka does not say what deleted offsets held, so these are reported although no reading is lost:
a gap that expires within a second of being read, and unread markers or filtered records, also a marker after an offset of 0.3.0. A group whose offsets had expired looked like a new connector, until [a later fix](expired-offsets-hide-expired-records.md).

**Tests.** The expiry cases of `SinkRebalanceTest`, `SinkIsolationTest` and `KafkaSinkIT`.
