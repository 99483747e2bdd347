package io.lumen.routing;

/**
 * The lower latency of a queue's last two consecutive round trips. Unlike a mean, it follows an
 * overload although the queue completes few frames, and a single stall does not raise it.
 */
final class SustainedLatency {
  private long roundStartNanos;
  private long previousLatencyNanos;
  private long latencyNanos;

  SustainedLatency(long nowNanos) {
    roundStartNanos = nowNanos;
  }

  void addSample(long sendNanos, long sampleNanos) {
    if (sendNanos - roundStartNanos >= 0) {
      roundStartNanos = sendNanos + sampleNanos;
      previousLatencyNanos = latencyNanos;
      latencyNanos = sampleNanos;
    }
  }

  long getNanos() {
    return Math.min(previousLatencyNanos, latencyNanos);
  }
}
