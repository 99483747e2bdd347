package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * Ends a poll that has lost its timeout. A task does all its work in {@code put}, and asks for the
 * next call with a poll timeout. A pause or resume of the connector discards that timeout, and the
 * next poll then waits until the next offset commit. Thread-safe.
 */
final class PollWatchdog {
  static final long INITIAL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Runnable pollInterrupter;
  private final LongSupplier clock;
  private boolean isArmed;
  private long timeoutNanos;
  private long deadlineNanos;

  PollWatchdog(Runnable pollInterrupter, LongSupplier clock) {
    this.pollInterrupter = pollInterrupter;
    this.clock = clock;
  }

  /** Call it when the task returns to Connect. */
  synchronized void startTimer() {
    isArmed = true;
    timeoutNanos = INITIAL_TIMEOUT_NANOS;
    deadlineNanos = clock.getAsLong() + timeoutNanos;
  }

  /** Call it when Connect calls the task. */
  synchronized void stopTimer() {
    isArmed = false;
  }

  /** The timeout doubles, because an interruption also restarts the commit of a slow rebalance. */
  synchronized void checkDeadline() {
    long nowNanos = clock.getAsLong();
    if (isArmed && nowNanos - deadlineNanos >= 0) {
      timeoutNanos *= 2;
      deadlineNanos = nowNanos + timeoutNanos;
      pollInterrupter.run();
    }
  }
}
