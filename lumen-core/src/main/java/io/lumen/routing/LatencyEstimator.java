package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.MovingAverage;

/**
 * The usual latency of one replica set on each path, and the delays that derive from it. So a set
 * that is slow for everyone gets fewer packets, and is not asked twice.
 */
final class LatencyEstimator {
  private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(6);
  private static final long MAX_HEDGE_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long INITIAL_LATENCY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_SEND_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int HEDGE_DELAY_PER_LATENCY = 2;
  private static final int LATENCY_PER_SEND_INTERVAL = 3;

  private final MovingAverage direct = createAverage();
  private final MovingAverage forwarded = createAverage();
  private boolean hasSample;

  private static MovingAverage createAverage() {
    return new MovingAverage(32, 2 * MIN_HEDGE_DELAY_NANOS, INITIAL_LATENCY_NANOS);
  }

  void addSample(int route, long latencyNanos) {
    hasSample = true;
    getAverage(route).addSample(latencyNanos);
  }

  long getHedgeDelayNanos(int route) {
    return Math.min(
        MIN_HEDGE_DELAY_NANOS + HEDGE_DELAY_PER_LATENCY * getAverage(route).getNanos(),
        MAX_HEDGE_DELAY_NANOS);
  }

  /** Returns how often batches that are not full may follow those in flight. */
  long getSendIntervalNanos(int route) {
    return hasSample
        ? Math.min(
            getAverage(route).getNanos() / LATENCY_PER_SEND_INTERVAL, MAX_SEND_INTERVAL_NANOS)
        : 0;
  }

  /** Returns whether forwarded requests have been taking far less than their timeout. */
  boolean isUsuallyPrompt() {
    return forwarded.hasConverged()
        && forwarded.getNanos() < MAX_HEDGE_DELAY_NANOS / HEDGE_DELAY_PER_LATENCY;
  }

  private MovingAverage getAverage(int route) {
    return route == Operation.DIRECT ? direct : forwarded;
  }
}
