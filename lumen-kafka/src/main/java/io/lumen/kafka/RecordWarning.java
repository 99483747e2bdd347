package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A warning about records, which is logged for one of them every 10 s. */
final class RecordWarning {
  private static final Logger LOG = LoggerFactory.getLogger(RecordWarning.class);
  private static final long INTERVAL_NANOS = SECONDS.toNanos(10);

  private final String message;
  private final LongSupplier clock;
  private long nextWarningNanos;

  RecordWarning(String message, LongSupplier clock) {
    this.message = message;
    this.clock = clock;
    nextWarningNanos = clock.getAsLong();
  }

  static String describePosition(SinkRecord record) {
    return "topic=%s, partition=%d, offset=%d"
        .formatted(
            record.originalTopic(), record.originalKafkaPartition(), record.originalKafkaOffset());
  }

  void logWarning(SinkRecord record, String cause) {
    long nowNanos = clock.getAsLong();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + INTERVAL_NANOS;
      LOG.warn("{}: {}, {}", message, describePosition(record), cause);
    }
  }
}
