package io.lumen.routing;

/**
 * The time that an operation must have left if it is sent under overload. One that expired in
 * flight would take the capacity of another, and end as TIMEOUT instead of OVERLOADED.
 */
final class SendMargin {
  /** Covers a rise of the latency that no answer has shown yet. */
  private static final int TIMEOUT_PER_MIN_MARGIN = 4;

  private static final int MARGIN_PER_LATENCY = 3;

  private SendMargin() {}

  static long computeNanos(long timeoutNanos, long meanLatencyNanos, long sustainedLatencyNanos) {
    long marginNanos =
        Math.max(
            Math.min(MARGIN_PER_LATENCY * meanLatencyNanos, timeoutNanos / 2),
            Math.min(sustainedLatencyNanos * 3 / 2, timeoutNanos * 3 / 4));
    return Math.max(timeoutNanos / TIMEOUT_PER_MIN_MARGIN, marginNanos);
  }

  /** Returns the longest that an operation waits for credit. */
  static long getMaxWaitNanos(long timeoutNanos) {
    return timeoutNanos - computeNanos(timeoutNanos, 0, 0);
  }
}
