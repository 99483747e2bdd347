package io.lumen.kafka;

import io.lumen.protocol.Outcome;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** The task's thread writes these metrics, and any thread reads them. */
final class SinkMetrics implements SinkMetricsMXBean {
  private final AtomicLongArray outcomeCounts = new AtomicLongArray(Outcome.values().length);
  private final AtomicLong invalidCount = new AtomicLong();
  private final AtomicLong deferredCount = new AtomicLong();
  private final AtomicLong expiredCount = new AtomicLong();
  private volatile long bufferedBytes;
  private volatile boolean isConnected;

  void countOutcome(Outcome outcome) {
    // A single writer needs no atomic increment.
    outcomeCounts.setRelease(outcome.ordinal(), outcomeCounts.getPlain(outcome.ordinal()) + 1);
  }

  void countInvalidRecord() {
    invalidCount.incrementAndGet();
  }

  void countDeferredRecords(int recordCount) {
    deferredCount.addAndGet(recordCount);
  }

  void countExpiredOffsets(long offsetCount) {
    expiredCount.addAndGet(offsetCount);
  }

  void setState(boolean newIsConnected, long newBufferedBytes) {
    isConnected = newIsConnected;
    bufferedBytes = newBufferedBytes;
  }

  @Override
  public long getSavedTotal() {
    return outcomeCounts.get(Outcome.SAVED.ordinal());
  }

  @Override
  public long getSupersededTotal() {
    return outcomeCounts.get(Outcome.SUPERSEDED.ordinal());
  }

  @Override
  public long getConflictTotal() {
    return outcomeCounts.get(Outcome.CONFLICT.ordinal());
  }

  @Override
  public long getUnavailableTotal() {
    return outcomeCounts.get(Outcome.UNAVAILABLE.ordinal());
  }

  @Override
  public long getOverloadedTotal() {
    return outcomeCounts.get(Outcome.OVERLOADED.ordinal());
  }

  @Override
  public long getTimeoutTotal() {
    return outcomeCounts.get(Outcome.TIMEOUT.ordinal());
  }

  @Override
  public long getInvalidTotal() {
    return invalidCount.get();
  }

  @Override
  public long getDeferredTotal() {
    return deferredCount.get();
  }

  @Override
  public long getExpiredTotal() {
    return expiredCount.get();
  }

  @Override
  public long getBufferedBytes() {
    return bufferedBytes;
  }

  @Override
  public int getConnected() {
    return isConnected ? 1 : 0;
  }
}
