package io.lumen.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Counts the connections that were recently active, in constant time and without a timer. */
final class SenderCounter {
  /** A sender counts for one or two periods, which outlasts its wait for an answer. */
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);

  private long periodStartNanos;
  private long period = 2;
  private int senderCount;
  private int previousSenderCount;

  SenderCounter(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  private void updatePeriod(long nowNanos) {
    long periodCount = (nowNanos - periodStartNanos) / PERIOD_NANOS;
    if (periodCount > 0) {
      period += periodCount;
      periodStartNanos += periodCount * PERIOD_NANOS;
      previousSenderCount = periodCount == 1 ? senderCount : 0;
      senderCount = 0;
    }
  }

  /** Returns the number of active senders. */
  int countSenders(long nowNanos) {
    updatePeriod(nowNanos);
    return Math.max(senderCount, previousSenderCount);
  }

  /** One connection. */
  final class Sender {
    private long lastActivePeriod;

    /** The connection counts as {@code weight} senders. */
    void recordActivity(int weight, long nowNanos) {
      updatePeriod(nowNanos);
      senderCount += lastActivePeriod == period ? 0 : weight;
      lastActivePeriod = period;
    }

    /** Returns the number of active senders, with this one. */
    int countSenders(long nowNanos) {
      return SenderCounter.this.countSenders(nowNanos) + (period - lastActivePeriod > 1 ? 1 : 0);
    }
  }
}
