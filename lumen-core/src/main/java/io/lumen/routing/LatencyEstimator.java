package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.MovingAverage;

/**
 * The usual latency of one queue on each path, and the hedge delay that derives from it. So a
 * replica set that is slow for everyone is not asked twice.
 */
final class LatencyEstimator {
  private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(6);
  private static final long MAX_HEDGE_DELAY_NANOS = SECONDS.toNanos(2);
  private static final long INITIAL_LATENCY_NANOS = MILLISECONDS.toNanos(50);
  private static final int HEDGE_DELAY_PER_LATENCY = 2;

  /** A hedge of sparse traffic makes a further link active, however few records it has. */
  private static final int SPARSE_HEDGE_DELAY_PER_LATENCY = 4;

  private final MovingAverage direct = createAverage();
  private final MovingAverage forwarded = createAverage();

  private static MovingAverage createAverage() {
    return new MovingAverage(32, 2 * MIN_HEDGE_DELAY_NANOS, INITIAL_LATENCY_NANOS);
  }

  void addSample(int route, long latencyNanos) {
    getAverage(route).addSample(latencyNanos);
  }

  boolean hasConverged(int route) {
    return getAverage(route).hasConverged();
  }

  long getMeanNanos(int route) {
    return getAverage(route).getNanos();
  }

  long getHedgeDelayNanos(int route, boolean isSparse) {
    int factor = isSparse ? SPARSE_HEDGE_DELAY_PER_LATENCY : HEDGE_DELAY_PER_LATENCY;
    return Math.min(MIN_HEDGE_DELAY_NANOS + factor * getMeanNanos(route), MAX_HEDGE_DELAY_NANOS);
  }

  private MovingAverage getAverage(int route) {
    return route == Operation.DIRECT ? direct : forwarded;
  }
}
