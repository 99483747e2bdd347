package io.lumen.kafka;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the offsets that Kafka deleted before the sink had committed them. */
final class ExpiredRecords {
  private static final Logger LOG = LoggerFactory.getLogger(ExpiredRecords.class);
  private static final String MESSAGE =
      "Kafka has deleted records before the sink committed them, so their readings may be lost";

  private record Range(TopicPartition partition, long firstOffset, long endOffset) {
    @Override
    public String toString() {
      return "partition=%s, firstOffset=%d, lastOffset=%d"
          .formatted(partition, firstOffset, endOffset - 1);
    }
  }

  private final boolean isSkipEnabled;
  private final SinkMetrics metrics;
  private final Map<TopicPartition, Range> fatalRanges = new LinkedHashMap<>();

  ExpiredRecords(boolean isSkipEnabled, SinkMetrics metrics) {
    this.isSkipEnabled = isSkipEnabled;
    this.metrics = metrics;
  }

  boolean isSkipEnabled() {
    return isSkipEnabled;
  }

  /** Reports the offsets from {@code firstOffset} to below {@code endOffset}. */
  void reportOffsets(TopicPartition partition, long firstOffset, long endOffset) {
    var range = new Range(partition, firstOffset, endOffset);
    Range previous = isSkipEnabled ? null : fatalRanges.put(partition, range);
    long newOffsetCount = endOffset - (previous == null ? firstOffset : previous.endOffset());
    if (newOffsetCount > 0) {
      metrics.countExpiredOffsets(newOffsetCount);
      LOG.warn(
          "{}: {}. The task {}.",
          MESSAGE,
          range,
          isSkipEnabled ? "continues" : "fails once Lumen has stored its buffered records");
    }
  }

  boolean mustFailTask() {
    return !fatalRanges.isEmpty();
  }

  ConnectException createFailure() {
    return new ConnectException(
        ("%s: %s. A connector without offsets, also a new one, starts at offset 0. After an unclean"
                + " leader election, the loss can begin before firstOffset. Resend the missing"
                + " readings, and raise the topic's retention. To continue, rewind the connector"
                + " with kafka-consumer-groups.sh --reset-offsets --to-earliest, or accept every"
                + " expiry with %s=true; see 'Expired records' in docs/clients/kafka.md")
            .formatted(
                MESSAGE,
                fatalRanges.values().stream().map(Range::toString).collect(joining("; ")),
                SinkConfig.SKIP_EXPIRED));
  }
}
