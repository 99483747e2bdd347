package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.MovingAverage;

/**
 * The usual latency of one queue, and the hedge delay and the send margin that derive from it. So a
 * replica set that is slow for everyone is not asked twice, and is sent nothing that would expire.
 */
final class LatencyEstimator {
  private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(6);

  /** Longer than a saturated replica set takes to answer what it has granted credit for. */
  static final long MAX_HEDGE_DELAY_NANOS = SECONDS.toNanos(2);

  private static final long INITIAL_LATENCY_NANOS = MILLISECONDS.toNanos(50);
  private static final int HEDGE_DELAY_PER_LATENCY = 2;
  private static final int MARGIN_PER_LATENCY = 3;

  private final MovingAverage direct = createAverage();
  private final MovingAverage forwarded = createAverage();
  private long roundStartNanos;
  private long previousRoundNanos;
  private long lastRoundNanos;

  LatencyEstimator(long nowNanos) {
    roundStartNanos = nowNanos;
  }

  private static MovingAverage createAverage() {
    return new MovingAverage(32, 2 * MIN_HEDGE_DELAY_NANOS, INITIAL_LATENCY_NANOS);
  }

  /**
   * Returns the longest that an operation waits for credit. The rest of {@code timeoutNanos} covers
   * a rise of the latency that no answer has shown yet.
   */
  static long getMaxWaitNanos(long timeoutNanos) {
    return timeoutNanos * 3 / 4;
  }

  void addSample(Route route, long sendNanos, long latencyNanos) {
    getAverage(route).addSample(latencyNanos);
    if (sendNanos - roundStartNanos >= 0) {
      roundStartNanos = sendNanos + latencyNanos;
      previousRoundNanos = lastRoundNanos;
      lastRoundNanos = latencyNanos;
    }
  }

  boolean hasConverged(Route route) {
    return getAverage(route).hasConverged();
  }

  /**
   * Returns the lower latency of the last two consecutive round trips. Unlike a mean, it follows an
   * overload although the queue completes few frames, and a single stall does not raise it.
   */
  long getSustainedNanos() {
    return Math.min(previousRoundNanos, lastRoundNanos);
  }

  long getHedgeDelayNanos(boolean isDirect) {
    long meanNanos = (isDirect ? direct : forwarded).getNanos();
    return Math.min(
        MIN_HEDGE_DELAY_NANOS + HEDGE_DELAY_PER_LATENCY * meanNanos, MAX_HEDGE_DELAY_NANOS);
  }

  /**
   * Returns the time that an operation must have left if it is sent under overload. One that
   * expired in flight would take the capacity of another, and end as TIMEOUT instead of OVERLOADED.
   */
  long getSendMarginNanos(Route route, long timeoutNanos) {
    long maxWaitNanos = getMaxWaitNanos(timeoutNanos);
    long marginNanos =
        Math.max(
            Math.min(MARGIN_PER_LATENCY * getAverage(route).getNanos(), timeoutNanos / 2),
            Math.min(getSustainedNanos() * 3 / 2, maxWaitNanos));
    return Math.max(timeoutNanos - maxWaitNanos, marginNanos);
  }

  private MovingAverage getAverage(Route route) {
    return route.isDirect() ? direct : forwarded;
  }
}
