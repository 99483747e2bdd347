package io.lumen.membership;

import io.lumen.network.Scheduler;

/**
 * A clock that stands still while the heartbeat thread is paused or starved of CPU.
 *
 * <p>It is read at least once per heartbeat interval, so a longer gap between two readings is this
 * node's own pause. All evidence is timed on it: silence that the observer could not have heard
 * does not count, whichever timer or datagram is handled first after the pause.
 */
final class ObserverClock {
  private final MembershipConfig config;
  private final Scheduler scheduler;
  private long lastReadingNanos;
  private long observedNanos;

  ObserverClock(MembershipConfig config, Scheduler scheduler) {
    this.config = config;
    this.scheduler = scheduler;
    this.lastReadingNanos = scheduler.getNanos();
  }

  /** Returns the time for which this node has been able to observe, starting from 0. */
  long getNanos() {
    long gapNanos = scheduler.getNanos() - lastReadingNanos;
    lastReadingNanos += gapNanos;
    // A pause counts a little, so that an observer that is always late still reaches verdicts.
    boolean wasPaused = gapNanos > config.localPauseNanos();
    observedNanos += wasPaused ? config.heartbeatIntervalNanos() / 2 : gapNanos;
    return observedNanos;
  }

  /** Returns the scheduler's time at the last call of {@link #getNanos}. */
  long getLastReadingNanos() {
    return lastReadingNanos;
  }
}
