package io.lumen.kafka;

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

  private final boolean isSkipEnabled;
  private final SinkMetrics metrics;
  private final Map<TopicPartition, String> fatalRanges = new LinkedHashMap<>();

  ExpiredRecords(boolean isSkipEnabled, SinkMetrics metrics) {
    this.isSkipEnabled = isSkipEnabled;
    this.metrics = metrics;
  }

  /** Reports the offsets below {@code endOffset}, and returns whether the task may skip them. */
  boolean reportOffsets(TopicPartition partition, long firstOffset, long endOffset) {
    String range =
        "partition=%s, firstOffset=%d, lastOffset=%d"
            .formatted(partition, firstOffset, endOffset - 1);
    if (isSkipEnabled || fatalRanges.put(partition, range) == null) {
      metrics.countExpiredOffsets(endOffset - firstOffset);
      LOG.warn(
          "{}: {}. The task {}.",
          MESSAGE,
          range,
          isSkipEnabled ? "continues" : "fails once Lumen has stored its buffered records");
    }
    return isSkipEnabled;
  }

  boolean mustFailTask() {
    return !fatalRanges.isEmpty();
  }

  ConnectException createFailure() {
    return new ConnectException(
        ("%s: %s. Resend those readings if you can, and raise the topic's retention. To continue,"
                + " rewind the connector or set %s=true; see 'Expired records' in docs/clients/kafka.md")
            .formatted(MESSAGE, String.join("; ", fatalRanges.values()), SinkConfig.SKIP_EXPIRED));
  }
}
