package io.lumen.kafka;

/** The JMX attributes of one sink task. Each total counts records since the task started. */
public interface SinkMetricsMXBean {
  long getSavedTotal();

  /** Includes the records that name a lower generation than the stored one. */
  long getSupersededTotal();

  long getConflictTotal();

  long getUnavailableTotal();

  long getOverloadedTotal();

  long getTimeoutTotal();

  /** Returns the number of records without a usable key, version or value. */
  long getInvalidTotal();

  /** Returns the number of records that were left in Kafka because their replica set was full. */
  long getDeferredTotal();

  /** Returns the number of offsets that Kafka deleted before the sink had committed them. */
  long getExpiredTotal();

  /** Returns the estimated heap of the unacknowledged records. */
  long getBufferedBytes();

  /** Returns 1 once the task has fetched the ring, and 0 before. */
  int getConnected();
}
