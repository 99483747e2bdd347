package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.MovingAverage;

/**
 * Keeps about four packets of sparse traffic in flight to one replica set. Such packets have so few
 * records that credit never limits them, and a slow node would spend all its time receiving them.
 * See journal/decisions/relays.md.
 */
final class RelayPacing {
  private static final int PACKETS_IN_FLIGHT = 4;
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final MovingAverage latency = new MovingAverage(32, MILLISECONDS.toNanos(12), 0);
  private long releasedFlushNanos;

  RelayPacing(long nowNanos) {
    releasedFlushNanos = nowNanos - MAX_INTERVAL_NANOS;
  }

  void recordLatency(long latencyNanos) {
    latency.addSample(latencyNanos);
  }

  /** Returns the last flush, up to that of {@code flushNanos}, whose batches may be sent. */
  long releaseFlush(long flushNanos, long nowNanos) {
    if (nowNanos - releasedFlushNanos
        >= Math.min(latency.getNanos() / PACKETS_IN_FLIGHT, MAX_INTERVAL_NANOS)) {
      releasedFlushNanos = flushNanos;
    }
    return releasedFlushNanos;
  }
}
