package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Chooses how long a node with a high write rate collects writes for one commit, and so how much
 * latency it spends to save CPU. See journal/decisions/batching.md.
 *
 * <p>The interval is proportional to the write rate, so a lightly loaded node has none. It is used
 * only while it does not throttle the senders, as it would those that wait for acknowledgements.
 */
final class BatchingPolicy {
  static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(6);

  /** A shorter interval would save few commits. */
  private static final long MIN_INTERVAL_NANOS = MICROSECONDS.toNanos(1500);

  /** The write rate, 150 MB/s, from which the interval is the longest. */
  private static final double FULL_RATE_BYTES_PER_NANO = 0.15;

  private static final double MIN_PROBE_RATE_FRACTION = 0.8;

  /** A sender that has used up its window is silent while the commit is in flight. */
  private static final double MIN_IN_FLIGHT_RATE_FRACTION = 0.3;

  private static final int PROBE_INTERVAL_COUNT = 4;
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(400);
  private static final long MAX_PROBE_BACKOFF_NANOS = SECONDS.toNanos(6);

  private enum State {
    /** No interval. Moves to PROBING after the backoff, if the rate is high. */
    OFF,
    /** Moves to ON if the rate stays as it was without an interval, and otherwise to OFF. */
    PROBING,
    /** Moves to OFF if the rate is low, or if the senders are silent during commits. */
    ON
  }

  private State state = State.OFF;
  private long intervalNanos;
  private double previousBytesPerNano;
  private long backoffNanos = SAMPLE_NANOS;
  private long nextProbeNanos;
  private long sampleStartNanos;
  private long writtenBytes;
  private long inFlightNanos;
  private long inFlightArrivalBytes;

  BatchingPolicy(long nowNanos) {
    sampleStartNanos = nowNanos;
    nextProbeNanos = nowNanos;
  }

  /** Returns 0 if the node should not wait for larger commits. */
  long getIntervalNanos() {
    return state == State.OFF ? 0 : intervalNanos;
  }

  /** Records a commit of {@code byteCount}, during which {@code arrivalBytes} more were written. */
  void recordCommit(long startNanos, long endNanos, int byteCount, int arrivalBytes) {
    writtenBytes += byteCount;
    inFlightNanos += endNanos - startNanos;
    inFlightArrivalBytes += arrivalBytes;
    long sampleNanos = endNanos - sampleStartNanos;
    if (sampleNanos
        < (state == State.PROBING ? PROBE_INTERVAL_COUNT * intervalNanos : SAMPLE_NANOS)) {
      return;
    }
    double bytesPerNano = (double) writtenBytes / (double) sampleNanos;
    intervalNanos =
        (long) ((double) MAX_INTERVAL_NANOS * Math.min(1, bytesPerNano / FULL_RATE_BYTES_PER_NANO));
    updateState(bytesPerNano, endNanos);
    previousBytesPerNano = bytesPerNano;
    sampleStartNanos = endNanos;
    writtenBytes = 0;
    inFlightNanos = 0;
    inFlightArrivalBytes = 0;
  }

  private void updateState(double bytesPerNano, long nowNanos) {
    if (isThrottling(bytesPerNano)) {
      state = State.OFF;
      nextProbeNanos = nowNanos + backoffNanos;
      backoffNanos = Math.min(2 * backoffNanos, MAX_PROBE_BACKOFF_NANOS);
    } else if (intervalNanos < MIN_INTERVAL_NANOS) {
      state = State.OFF;
    } else if (state == State.ON) {
      backoffNanos = SAMPLE_NANOS;
    } else if (state == State.PROBING) {
      state = State.ON;
    } else if (nowNanos - nextProbeNanos >= 0) {
      state = State.PROBING;
    }
  }

  private boolean isThrottling(double bytesPerNano) {
    return switch (state) {
      case OFF -> false;
      case PROBING -> bytesPerNano < MIN_PROBE_RATE_FRACTION * previousBytesPerNano;
      case ON ->
          (double) inFlightArrivalBytes
              < MIN_IN_FLIGHT_RATE_FRACTION * bytesPerNano * (double) inFlightNanos;
    };
  }
}
