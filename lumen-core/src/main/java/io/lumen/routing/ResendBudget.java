package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The one budget of a router for hedges and retries: a tenth of the bytes that have succeeded in
 * the last few seconds, and a small allowance that needs no success. So a stall of the whole
 * cluster cannot multiply its load.
 */
final class ResendBudget {
  private static final int BYTES_PER_RESENT_BYTE = 10;
  private static final long ALLOWANCE_BYTES = 16 << 10;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** The part of the balance that remains after each period: half of it remains after 3 s. */
  private static final double RETAINED_FRACTION = 0.977;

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
          (double) balanceBytes * StrictMath.pow(RETAINED_FRACTION, (double) periodCount);
      balanceBytes = Math.max(ALLOWANCE_BYTES, (long) retainedBytes);
    }
  }

  /** Any positive balance pays for one frame, so that no frame is too large to be retried. */
  boolean tryTake(int byteCount, long nowNanos) {
    update(nowNanos);
    if (balanceBytes <= 0) {
      return false;
    }
    balanceBytes -= byteCount;
    return true;
  }
}
