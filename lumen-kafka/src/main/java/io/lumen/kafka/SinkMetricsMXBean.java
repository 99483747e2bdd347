package io.lumen.kafka;

/** The JMX attributes of one sink task. Each total counts records since the task started. */
public interface SinkMetricsMXBean {
  long getSavedTotal();

  long getSupersededTotal();

  long getConflictTotal();

  long getUnavailableTotal();

  long getOverloadedTotal();

  long getTimeoutTotal();

  /** Returns the number of records without a usable key, sequence or value. */
  long getInvalidTotal();

  /** Returns the number of records that were left in Kafka because their replica set was full. */
  long getDeferredTotal();

  /** Returns the number of superseded records whose timestamp precedes a reset of their key. */
  long getBeforeResetTotal();

  /** Returns the estimated heap of the unacknowledged records. */
  long getBufferedBytes();

  /** Returns 1 once the task has fetched the ring, and 0 before. */
  int getConnected();
}
