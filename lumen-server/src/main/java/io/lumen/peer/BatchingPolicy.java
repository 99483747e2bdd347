package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Chooses how long a node with a high write rate collects writes for one commit, and so how much
 * latency it spends to save CPU. See journal/batching.md.
 *
 * <p>The interval is at most proportional to the write rate, so a lightly loaded node has none. It
 * grows only while it does not throttle the senders. A sender that has used up its window falls
 * silent until its acknowledgements arrive, so little arrives while a commit is in flight.
 */
final class BatchingPolicy {
  static final long MAX_INTERVAL_NANOS = MICROSECONDS.toNanos(6000);

  /** Below this, an interval would save too few commits to pay for its timers. */
  private static final long MIN_INTERVAL_NANOS = MICROSECONDS.toNanos(1000);

  /** The write rate, 150 MB/s, from which the interval may be the longest. */
  private static final double FULL_RATE_BYTES_PER_NANO = 0.15;

  /** Senders count as throttled if writes arrive during commits at less of their mean rate. */
  private static final double MIN_IN_FLIGHT_RATE_FRACTION = 0.5;

  private static final int COMMITS_PER_SAMPLE = 64;

  private long intervalNanos;
  private long sampleStartNanos;
  private int commitCount;
  private long committedBytes;
  private long inFlightNanos;
  private long inFlightArrivalBytes;

  BatchingPolicy(long nowNanos) {
    sampleStartNanos = nowNanos;
  }

  /** Returns 0 if the node should not wait for larger commits. */
  long getIntervalNanos() {
    return intervalNanos < MIN_INTERVAL_NANOS ? 0 : intervalNanos;
  }

  /** Records a commit of {@code byteCount}, during which {@code arrivalBytes} more were written. */
  void recordCommit(long startNanos, long endNanos, int byteCount, int arrivalBytes) {
    committedBytes += byteCount;
    inFlightNanos += endNanos - startNanos;
    inFlightArrivalBytes += arrivalBytes;
    long sampleNanos = endNanos - sampleStartNanos;
    if (++commitCount < COMMITS_PER_SAMPLE
        && sampleNanos < COMMITS_PER_SAMPLE * MAX_INTERVAL_NANOS) {
      return;
    }
    updateInterval((double) committedBytes / (double) Math.max(1, sampleNanos));
    sampleStartNanos = endNanos;
    commitCount = 0;
    committedBytes = 0;
    inFlightNanos = 0;
    inFlightArrivalBytes = 0;
  }

  private void updateInterval(double bytesPerNano) {
    boolean isThrottling =
        (double) inFlightArrivalBytes
            <= MIN_IN_FLIGHT_RATE_FRACTION * bytesPerNano * (double) inFlightNanos;
    long maxNanos =
        (long) ((double) MAX_INTERVAL_NANOS * Math.min(1, bytesPerNano / FULL_RATE_BYTES_PER_NANO));
    long nextNanos =
        isThrottling
            ? intervalNanos * 3 / 4
            : Math.max(intervalNanos * 9 / 8, MIN_INTERVAL_NANOS / 2);
    intervalNanos = Math.min(nextNanos, maxNanos);
  }
}
