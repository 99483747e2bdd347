package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Chooses how long a node with a steady stream of writes collects them for one commit, and so how
 * much latency it spends to save CPU. See journal/decisions/low-load-batching.md.
 *
 * <p>The interval is used only while it saves commits and does not throttle the senders, as it
 * would those that wait for acknowledgements. To find that out, the policy compares the write rate
 * of two adjacent samples, one with the interval and one without.
 */
final class BatchingPolicy {
  static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(6);
  static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Between its two limits, the interval is the time in which this much is written. */
  private static final double TARGET_COMMIT_BYTES = 224 << 10;

  static final long MIN_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
  static final long MAX_POLL_INTERVAL_NANOS = MICROSECONDS.toNanos(2500);

  /** A rate that does not fill one disk block in an interval is too low to be a stream. */
  private static final double MIN_COMMIT_BYTES = 4 << 10;

  /** The write rate, 150 MB/s, from which an awaited write waits for the whole interval. */
  private static final double FULL_RATE_BYTES_PER_NANO = 0.15;

  /** Without the interval, a node must make at least this many commits in its time. */
  private static final double MIN_COMMITS_PER_INTERVAL = 2;

  private static final double MIN_RATE_FRACTION = 0.8;

  /** Below this, a probe ends at once, so that it delays only one write of a sequential sender. */
  private static final double ABORT_RATE_FRACTION = 0.5;

  /** A sender that has used up its window is silent while the commit is in flight. */
  private static final double MIN_IN_FLIGHT_RATE_FRACTION = 0.3;

  private static final int PROBE_INTERVAL_COUNT = 4;
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(400);
  private static final long MAX_PROBE_PERIOD_NANOS = SECONDS.toNanos(6);

  private enum State {
    /** No interval. Moves to PROBING_ON when a probe is due, if commits are frequent. */
    OFF,
    /** A short sample with the interval. Moves to ON if the rate has held, and otherwise to OFF. */
    PROBING_ON,
    /**
     * Moves to OFF if the senders are silent during commits, and to PROBING_OFF after its first
     * sample, then periodically, and when the rate has fallen.
     */
    ON,
    /** A short sample without the interval. Moves to OFF or, as PROBING_ON does, back to ON. */
    PROBING_OFF
  }

  private State state = State.OFF;
  private long intervalNanos = MAX_INTERVAL_NANOS;
  private double previousBytesPerNano;
  private long backoffNanos = SAMPLE_NANOS;
  private long nextProbeNanos;
  private long sampleStartNanos;
  private long writtenBytes;
  private int commitCount;
  private long inFlightNanos;
  private long inFlightArrivalBytes;

  BatchingPolicy(long nowNanos) {
    sampleStartNanos = nowNanos;
    nextProbeNanos = nowNanos;
  }

  /** Returns 0 if the node should not wait for larger commits. */
  long getIntervalNanos() {
    return state == State.ON || state == State.PROBING_ON ? intervalNanos : 0;
  }

  /**
   * Returns whether the node batches at a write rate so low that wake-ups cost more than records.
   */
  boolean isRateLow() {
    return getIntervalNanos() > MIN_INTERVAL_NANOS;
  }

  /**
   * Returns the interval before a commit that has an awaited write. It is 0 at a low rate, and then
   * proportional to the rate, so that one sequential sender cannot end a busy node's batching.
   */
  long getAwaitedIntervalNanos() {
    double fraction = Math.min(1, previousBytesPerNano / FULL_RATE_BYTES_PER_NANO);
    return isRateLow() ? 0 : (long) (fraction * (double) getIntervalNanos());
  }

  /**
   * Returns the time between two polls of the sockets. Each wake-up finds the caches cold, so it
   * should find as much input as a commit of a low rate has. At such a rate, {@link WriteStreams}
   * saves the wake-ups instead.
   */
  long getPollIntervalNanos() {
    return getIntervalNanos() == 0 || isRateLow()
        ? MIN_POLL_INTERVAL_NANOS
        : Math.clamp(
            (long) (TARGET_COMMIT_BYTES / previousBytesPerNano),
            MIN_POLL_INTERVAL_NANOS,
            MAX_POLL_INTERVAL_NANOS);
  }

  /** Records a commit of {@code byteCount}, during which {@code arrivalBytes} more were written. */
  void recordCommit(long startNanos, long endNanos, int byteCount, int arrivalBytes) {
    writtenBytes += byteCount;
    commitCount++;
    inFlightNanos += endNanos - startNanos;
    inFlightArrivalBytes += arrivalBytes;
    long sampleNanos = endNanos - sampleStartNanos;
    double bytesPerNano = (double) writtenBytes / (double) sampleNanos;
    if (!isSampleComplete(bytesPerNano, sampleNanos)) {
      return;
    }
    State nextState = selectNextState(bytesPerNano, sampleNanos, endNanos);
    if (nextState == State.OFF && state != State.OFF) {
      nextProbeNanos = endNanos + backoffNanos;
      backoffNanos = Math.min(2 * backoffNanos, MAX_PROBE_PERIOD_NANOS);
    } else if (state == State.PROBING_OFF) {
      nextProbeNanos = endNanos + MAX_PROBE_PERIOD_NANOS;
      backoffNanos = SAMPLE_NANOS;
    } else if (state != State.PROBING_ON) {
      intervalNanos =
          Math.clamp(
              (long) (TARGET_COMMIT_BYTES / bytesPerNano), MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    }
    state = nextState;
    previousBytesPerNano = bytesPerNano;
    sampleStartNanos = endNanos;
    writtenBytes = 0;
    commitCount = 0;
    inFlightNanos = 0;
    inFlightArrivalBytes = 0;
  }

  private boolean isSampleComplete(double bytesPerNano, long sampleNanos) {
    boolean isProbeComplete = sampleNanos >= PROBE_INTERVAL_COUNT * intervalNanos;
    return switch (state) {
      case OFF, ON -> sampleNanos >= SAMPLE_NANOS;
      case PROBING_OFF -> isProbeComplete;
      case PROBING_ON ->
          isProbeComplete || bytesPerNano < ABORT_RATE_FRACTION * previousBytesPerNano;
    };
  }

  private State selectNextState(double bytesPerNano, long sampleNanos, long nowNanos) {
    if (bytesPerNano * (double) MAX_INTERVAL_NANOS < MIN_COMMIT_BYTES) {
      return State.OFF;
    }
    boolean isProbeDue = nowNanos - nextProbeNanos >= 0;
    boolean hasRateFallen = bytesPerNano < MIN_RATE_FRACTION * previousBytesPerNano;
    boolean areCommitsFrequent =
        (double) (commitCount * intervalNanos) >= MIN_COMMITS_PER_INTERVAL * (double) sampleNanos;
    return switch (state) {
      case OFF -> isProbeDue && areCommitsFrequent ? State.PROBING_ON : State.OFF;
      case PROBING_ON -> hasRateFallen ? State.OFF : State.ON;
      case ON -> {
        if (areSendersSilentDuringCommits(bytesPerNano)) {
          yield State.OFF;
        }
        yield isProbeDue || hasRateFallen ? State.PROBING_OFF : State.ON;
      }
      case PROBING_OFF ->
          areCommitsFrequent && previousBytesPerNano >= MIN_RATE_FRACTION * bytesPerNano
              ? State.ON
              : State.OFF;
    };
  }

  /** At a low rate, too few packets arrive during the commits of a sample to tell. */
  private boolean areSendersSilentDuringCommits(double bytesPerNano) {
    return !isRateLow()
        && (double) inFlightArrivalBytes
            < MIN_IN_FLIGHT_RATE_FRACTION * bytesPerNano * (double) inFlightNanos;
  }
}
