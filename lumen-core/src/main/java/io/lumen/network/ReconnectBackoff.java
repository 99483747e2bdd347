package io.lumen.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The delay between a link's attempts to connect. Each consecutive failure doubles it. */
final class ReconnectBackoff {
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private long delayNanos;
  private long lastFailureNanos;
  private String failureReason = "not connected";

  void recordFailure(String reason, long nowNanos) {
    failureReason = reason;
    lastFailureNanos = nowNanos;
    delayNanos = Math.min(Math.max(2 * delayNanos, MIN_DELAY_NANOS), MAX_DELAY_NANOS);
  }

  void recordSuccess() {
    delayNanos = 0;
  }

  boolean hasFailed() {
    return delayNanos > 0;
  }

  boolean allowsAttempt(long nowNanos) {
    return getRemainingNanos(nowNanos) == 0;
  }

  long getRemainingNanos(long nowNanos) {
    return hasFailed() ? Math.max(0, delayNanos - (nowNanos - lastFailureNanos)) : 0;
  }

  String getFailureReason() {
    return failureReason;
  }
}
