package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.DecayingSum;

/**
 * The one budget of a router for hedges and retries: a tenth of the bytes that have succeeded in
 * the last few seconds, and a small allowance that needs no success. So a stall of the whole
 * cluster cannot multiply its load. One queue takes at most three quarters of it.
 */
final class ResendBudget {
  private static final int BYTES_PER_RESENT_BYTE = 10;
  private static final long ALLOWANCE_BYTES = 16 << 10;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  private static final long TIME_CONSTANT_NANOS = MILLISECONDS.toNanos(4300);
  private static final int MAX_SPENT_PER_REMAINING_BYTE = 3;

  private long balanceBytes = ALLOWANCE_BYTES;
  private long periodStartNanos;

  ResendBudget(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  void recordSuccess(int byteCount) {
    balanceBytes += byteCount / BYTES_PER_RESENT_BYTE;
  }

  /** Lets the balance decay and renews the allowance. Call it while requests succeed. */
  void update(long nowNanos) {
    long periodCount = (nowNanos - periodStartNanos) / PERIOD_NANOS;
    if (periodCount > 0) {
      periodStartNanos += periodCount * PERIOD_NANOS;
      double retainedBytes =
          (double) balanceBytes
              * StrictMath.exp(
                  (double) (-periodCount * PERIOD_NANOS) / (double) TIME_CONSTANT_NANOS);
      balanceBytes = Math.max(ALLOWANCE_BYTES, (long) retainedBytes);
    }
  }

  /** What one queue has recently spent. */
  final class Account {
    private final DecayingSum spentBytes;
    private long lastTakeNanos;

    Account(long nowNanos) {
      spentBytes = new DecayingSum(nowNanos);
      lastTakeNanos = nowNanos - PERIOD_NANOS;
    }

    /** Any positive balance pays for one frame, so that no frame is too large to be retried. */
    boolean tryTake(int byteCount, long nowNanos) {
      update(nowNanos);
      boolean hasUsedShare =
          nowNanos - lastTakeNanos < 2 * PERIOD_NANOS
              && spentBytes.addAndGet(0, nowNanos, TIME_CONSTANT_NANOS)
                  > MAX_SPENT_PER_REMAINING_BYTE * balanceBytes;
      if (balanceBytes <= 0 || hasUsedShare) {
        return false;
      }
      lastTakeNanos = nowNanos;
      spentBytes.addAndGet(byteCount, nowNanos, TIME_CONSTANT_NANOS);
      balanceBytes -= byteCount;
      return true;
    }
  }
}
