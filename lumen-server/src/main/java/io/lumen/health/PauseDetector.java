package io.lumen.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Distinguishes a pause of the process from a lack of CPU time. Both delay the ticks of the
 * heartbeat thread, but only a pause follows an interval in which no thread lagged.
 */
final class PauseDetector {
  private static final long MIN_LAG_NANOS = MILLISECONDS.toNanos(125);
  private static final long MAX_SHORT_LAG_NANOS = MILLISECONDS.toNanos(500);
  private static final long MIN_PUNCTUAL_NANOS = MILLISECONDS.toNanos(500);

  /** One reporting period. A home that keeps pausing for longer misses every key's readings. */
  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(15);

  /** After a pause, the senders need this long to send every copy again. */
  private static final long RESUMPTION_NANOS = SECONDS.toNanos(1);

  private final long tickIntervalNanos;
  private long lastTickNanos;
  private long lastLagNanos;
  private long resumptionEndNanos;
  private long pausedNanos;

  PauseDetector(long tickIntervalNanos, long nowNanos) {
    this.tickIntervalNanos = tickIntervalNanos;
    lastTickNanos = nowNanos;
    lastLagNanos = nowNanos;
    resumptionEndNanos = nowNanos;
  }

  /** Returns whether the time since the previous tick belongs to a pause or to its resumption. */
  boolean recordTick(long eventLoopLagNanos, long nowNanos) {
    long elapsedNanos = nowNanos - lastTickNanos;
    boolean isLate = elapsedNanos - tickIntervalNanos >= MIN_LAG_NANOS;
    if (isLate) {
      long punctualNanos = lastTickNanos - lastLagNanos;
      // Half of the time between recurring pauses always counts, or they would hide slowness.
      long resumptionNanos = Math.min(RESUMPTION_NANOS, punctualNanos / 2);
      boolean isShort = elapsedNanos - tickIntervalNanos < MAX_SHORT_LAG_NANOS;
      boolean isPause =
          elapsedNanos < MAX_PAUSE_NANOS
              && punctualNanos >= (isShort ? 2 * RESUMPTION_NANOS : MIN_PUNCTUAL_NANOS);
      resumptionEndNanos = nowNanos + (isPause ? resumptionNanos : 0);
    }
    if (isLate || eventLoopLagNanos >= MIN_LAG_NANOS) {
      lastLagNanos = nowNanos;
    }
    lastTickNanos = nowNanos;
    boolean isPaused = nowNanos - resumptionEndNanos < 0;
    pausedNanos += isPaused ? elapsedNanos : 0;
    return isPaused;
  }

  /** Returns the time of the last tick, less all pauses and resumptions. */
  long getRunningNanos() {
    return lastTickNanos - pausedNanos;
  }
}
